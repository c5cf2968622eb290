// A reload without a handler discards its kept calls, so the restored handler never completes them. --control omits that reload.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, waitUntil } from "../../harness/index.js";

const makeScript = (hasError) => `
nimbara.on_create("character", function(player) assert(not ${hasError}) nimbara.mint_money(player, 100) end)
nimbara.on_message("order", function() nimbara.refuse() end)
nimbara.on_message_return("order", function(player) assert(not ${hasError}, "a bug in the refund") nimbara.mint_money(player, 10) end)
nimbara.define_action("order", function(player) nimbara.send_message(player, player, "order") end)`;
const cluster = await Cluster.start({ script: makeScript(true) });
const client = await cluster.connectClient("ada");
await callAction(client, "order");
await waitUntil("on_message_return has failed", () => cluster.readLog("node-0").includes("a bug in the refund"));
if (!IS_CONTROL) {
  await cluster.applyFiles({ "scripts/main.lua": 'nimbara.define_action("check_edit", function() end)' });
  await waitUntil("the edit has loaded", async () => (await client.actions.call("check_edit")).isOk);
  await sleep(500);
}
await cluster.applyFiles({ "scripts/main.lua": makeScript(false) });
await pollCondition(() => client.privateState.balance === 610, 20_000);
expectEqual("the balance", client.privateState.balance, 610);
