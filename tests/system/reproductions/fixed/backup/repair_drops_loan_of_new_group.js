// Bob gets a new car and mounts it, and a handler of district 0 borrows the group and moves 100 from Ada to him. A forced
// recovery of shard 1 loses all of that. `restore --from-replicas` keeps Ada's debit and drops Bob's credit, because the car has
// no surviving copy. With --received Bob gets 100 from Ada by a message and pays her his 600 by a loan: the repair takes only 500
// from him and delivers the message again. --control omits the car.
// Variants: --received
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("get_self", function(player) return player end)
nimbara.define_action("create_car", function(player) return nimbara.create_object("vehicle", {position = player}) end)
nimbara.define_action("charge", function(player, payer) nimbara.transfer_money(payer, player, 600) end)
nimbara.define_action("pay", function(player, recipient) nimbara.transfer_money(player, recipient, 100) end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 50);
await forceRecovery(cluster, 1, false, async () => {
  const reference = await callAction(bob, "get_self");
  if (hasOption("--received")) await requireOk(ada.actions.remotePay(bob.self.id, 100));
  else {
    if (!IS_CONTROL) await requireOk(bob.actions.mount(await callAction(bob, "create_car")));
    await callAction(ada, "pay", reference);
  }
  await waitUntil("the payment has arrived", () => bob.privateState.balance === 600);
  if (hasOption("--received")) await callAction(ada, "charge", reference);
});
for (const client of [ada, bob]) client.abortSession();
console.log(await restoreInPlace(cluster));
const clients = await cluster.connectClients("ada", "bob");
await sleep(3000);
expectEqual("the sum of the balances of Ada and Bob", clients[0].privateState.balance + clients[1].privateState.balance, 1000);
