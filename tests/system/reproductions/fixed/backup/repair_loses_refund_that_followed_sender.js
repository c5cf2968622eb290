// A player in district 0 sends 100 to Bob in district 1, who refuses it. The player travels there meanwhile, so the return follows
// through shard 0. A forced recovery of shard 1 loses its records. `restore --from-replicas` takes the return for a message that shard 1
// has passed on, and neither delivers nor prints it. 60 players try different delays. In --control they travel after the return.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("get_self", function(player) return player end)
nimbara.on_message("payment", function() nimbara.refuse("closed") end)
nimbara.define_action("pay", function(player, recipient) nimbara.send_message(player, recipient, "payment", {money = 100}) end)` });
const accounts = Array.from({ length: 60 }, (_, index) => `payer${index}`);
const [bob, ...payers] = await cluster.connectClients("bob", ...accounts);
await teleportPlayer(bob, 1900, 50);
const recipient = await callAction(bob, "get_self");
await forceRecovery(cluster, 1, false, () => Promise.all(payers.map(async (payer, index) => {
  await sleep(37 * index);
  const payment = callAction(payer, "pay", recipient);
  await sleep(IS_CONTROL ? 2000 : 2 * index);
  await Promise.all([payment, teleportPlayer(payer, 1900, 500)]);
})));
for (const client of [bob, ...payers]) client.abortSession();
const output = await restoreInPlace(cluster);
console.log(output.split("\n").filter((line) => !line.includes("gets the group")).join("\n"));
const clients = await cluster.connectClients(...accounts);
await sleep(3000);
expectEqual("the ids and balances of the payers without 500", clients.filter(({ privateState }) => privateState.balance !== 500)
  .map(({ self, privateState }) => [self.id, privateState.balance]), []);
