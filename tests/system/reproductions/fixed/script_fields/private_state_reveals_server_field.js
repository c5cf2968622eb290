// The only node is down while an edit makes fields private to the server. The gateway keeps them in the player's private
// state and inventory, and sends them again after a switch.
import { Cluster, callAction, expectEqual, makeWorldFile, pollCondition, waitUntil } from "../../harness/index.js";

const makeTables = (visibility) => `[types.character]\nfields.code = { type = "text", visibility = "${visibility}" }
[types.ring]\nkind = "item"\nfields.code = { type = "text", visibility = "${visibility}" }`;
const cluster = await Cluster.start({ tables: makeTables("controller"), script: `
nimbara.define_action("set_codes", function(player)
  player.fields.code = "1234"
  nimbara.mint_item(player, "ring").fields.code = "5678"
end)` });
const client = await cluster.connectClient("ada");
await callAction(client, "set_codes");
const listCodes = () => [client.privateState, ...client.privateState.inventory].flatMap(({ fields }) => fields.code ?? []);
await waitUntil("the client has both fields", () => listCodes().length === 2);

await cluster.stopProcesses("node-0");
await cluster.saveFiles({ "world.toml": makeWorldFile(makeTables("server")) });
await pollCondition(() => listCodes().length === 0, 20_000);
expectEqual("the hidden values in the private state", listCodes(), []);
