// A migration writes an undeclared field, which a later edit of the same version declares. A dormant object
// keeps the value that a live one dropped. In --control both stay live.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[types.character]\nversion = 1", script: "" });
const [offlineClient, onlineClient] = await cluster.connectClients("offline", "online");
if (!IS_CONTROL) await offlineClient.logout();
await sleep(10_000); // The character becomes dormant.
for (const [editIndex, fields] of ["", 'fields.credit.type = "integer"'].entries()) {
  await cluster.applyFiles({
    "world.toml": makeWorldFile(`[types.character]\nversion = 2\nfields.level.type = "integer"\n${fields}`),
    "scripts/main.lua": `
nimbara.define_migration("character", 2, function(fields) fields.credit = 400 end)
nimbara.define_action("get_edit_index", function(player) return player.fields.level + ${editIndex} end)
nimbara.define_action("get_credit", function(player) return player.fields.credit end)`,
  });
  await waitUntil("the edit has loaded", async () => (await onlineClient.actions.call("get_edit_index")).detail === editIndex);
}
const client = IS_CONTROL ? offlineClient : await cluster.connectClient("offline");
expectEqual("the credit of the player who was offline", await callAction(client, "get_credit"), await callAction(onlineClient, "get_credit"));
