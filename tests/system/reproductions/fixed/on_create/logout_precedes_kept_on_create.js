// Without an on_login handler, on_logout completes before a kept on_create, whose retry overwrites its changes.
// --control adds an empty on_login handler.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, waitUntil } from "../../harness/index.js";

const makeScript = (hasError) => `
nimbara.on_create("character", function(player)
  assert(not ${hasError}, "a bug in on_create")
  player.fields.logout_count = 0
  nimbara.mint_money(player, 100)
end)
if ${IS_CONTROL} then nimbara.on_login(function() end) end
nimbara.on_logout(function(player) player.fields.logout_count = player.fields.logout_count + 1 end)
nimbara.define_action("get_logout_count", function(player) return player.fields.logout_count end)`;
const cluster = await Cluster.start({ tables: '[types.character]\nfields.logout_count = { type = "integer", default = 0 }', script: makeScript(true) });
const firstClient = await cluster.connectClient("ada");
await callAction(firstClient, "ping");
await firstClient.logout();
await sleep(2000);
const client = await cluster.connectClient("ada");
console.log("logout_count before the reload:", await callAction(client, "get_logout_count"));
await cluster.applyFiles({ "scripts/main.lua": makeScript(false) });
await waitUntil("on_create has completed", () => client.privateState.balance === 600);
await pollCondition(async () => (await callAction(client, "get_logout_count")) === 1, 15_000);
expectEqual("logout_count", await callAction(client, "get_logout_count"), 1);
