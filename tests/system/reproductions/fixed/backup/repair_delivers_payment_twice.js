// Ada in district 0 pays 100 to Bob in district 1, who then travels to district 0 with the money. A forced recovery of shard 1
// loses both records. `restore --from-replicas` keeps Bob's later copy and also delivers the payment again.
// In --control Bob stays in district 1.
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
  await callAction(ada, "pay", await callAction(bob, "get_self"));
  await waitUntil("the payment has arrived", async () => (await callAction(bob, "get_balance")) === 600);
  if (!IS_CONTROL) await teleportPlayer(bob, 100, 50);
});
for (const client of [ada, bob]) client.abortSession();
console.log(await restoreInPlace(cluster));
const clients = await cluster.connectClients("ada", "bob");
await sleep(3000);
expectEqual("the balances of Ada and Bob", await Promise.all(clients.map((client) => callAction(client, "get_balance"))), [400, 600]);
