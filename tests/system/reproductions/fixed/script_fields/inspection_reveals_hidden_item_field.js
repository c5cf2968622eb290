// The only node is down while an edit makes a public field private to the server. A player who has the new definition then starts to
// inspect a chest. The gateway hides that field of the chest, but sends that of its item. --control keeps the node running.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, waitUntil } from "../../harness/index.js";

const makeTables = (visibility) => ["ring", "chest"].map((type) =>
  `[types.${type}]\nkind = "${type === "ring" ? "item" : "container"}"\nfields.code = { type = "text", visibility = "${visibility}" }`).join("\n");
const cluster = await Cluster.start({ tables: makeTables("public"), script: `
nimbara.define_action("create_chest", function(player)
  local chest = nimbara.create_object("chest", {position = player})
  chest.fields.code = "1234"
  nimbara.mint_item(chest, "ring").fields.code = "5678"
  return chest
end)` });
const client = await cluster.connectClient("ada");
const chestId = await callAction(client, "create_chest");
await waitUntil("the chest shows its field", () => client.objects.get(chestId)?.fields.code);

let hasNewDefinition = false;
client.on("world", () => (hasNewDefinition = true));
const files = { "world.toml": makeWorldFile(makeTables("server")) };
if (IS_CONTROL) {
  await cluster.applyFiles(files);
} else {
  await cluster.stopProcesses("node-0");
  await cluster.saveFiles(files);
}
await waitUntil("the client has the edit, and the chest's field is hidden", () => hasNewDefinition && !client.objects.get(chestId).fields.code);
client.inspect(chestId);
const { contents } = await waitUntil("the inspection arrives", () => client.inspection);
assert.equal(contents.length, 1);
expectEqual("the fields of the inspected ring", contents[0].fields, {});
