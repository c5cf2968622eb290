// Bob travels from district 1 to district 0 and back, and then pays 100 to Ada in district 0. A forced recovery of shard 1 loses
// all of it. `restore --from-replicas` takes Bob as he left shard 0, before the payment, but does not debit him, and prints nothing
// about the payment. Shard 0's log has every amount. In --control Bob does not travel.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("get_self", function(player) return player end)
nimbara.define_action("get_balance", function(player) return player.balance end)
nimbara.on_message("payment", function() end)
nimbara.define_action("pay", function(player, recipient) nimbara.send_message(player, recipient, "payment", {money = 100}) end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 50);
await forceRecovery(cluster, 1, false, async () => {
  for (const x of IS_CONTROL ? [] : [100, 1900]) {
    await teleportPlayer(bob, x, 50);
    const shard = x > 1000 ? 1 : 0;
    await waitUntil(`shard ${shard} has Bob`, async () => (await cluster.fetchStatus(1)).partitions[0].player_count === shard);
  }
  await callAction(bob, "pay", await callAction(ada, "get_self"));
  await waitUntil("the payment has arrived", async () => (await callAction(ada, "get_balance")) === 600);
});
for (const client of [ada, bob]) client.abortSession();
console.log(await restoreInPlace(cluster));
const clients = await cluster.connectClients("ada", "bob");
await sleep(3000);
expectEqual("the balances of Ada and Bob", await Promise.all(clients.map((client) => callAction(client, "get_balance"))), [600, 400]);
