// A handler in district 0 borrows Bob from district 1, and moves 100 from Ada to him. Shard 0 saves that transaction and the
// loan's return. A forced recovery of shard 1 loses the lending and the return's import. `restore --from-replicas` keeps Ada's
// debit, drops Bob's credit and prints nothing about it. --control pays by a message instead.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("get_self", function(player) return player end)
nimbara.define_action("get_balance", function(player) return player.balance end)
nimbara.on_message("payment", function() end)
nimbara.define_action("send_payment", function(player, recipient) nimbara.send_message(player, recipient, "payment", {money = 100}) end)
nimbara.define_action("pay", function(player, recipient) nimbara.transfer_money(player, recipient, 100) end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 50);
await forceRecovery(cluster, 1, false, async () => {
  await callAction(ada, IS_CONTROL ? "send_payment" : "pay", await callAction(bob, "get_self"));
  await waitUntil("the payment has arrived", async () => (await callAction(bob, "get_balance")) === 600);
});
for (const client of [ada, bob]) client.abortSession();
console.log(await restoreInPlace(cluster));
const clients = await cluster.connectClients("ada", "bob");
await sleep(3000);
expectEqual("the balances of Ada and Bob", await Promise.all(clients.map((client) => callAction(client, "get_balance"))), [400, 600]);
