// A forced recovery of shard 1 loses a gift of 4 apples from Bob to Carl, and a loan in which a handler of district 0 only reads
// Bob's balance. `restore --from-replicas` gives Bob the stacks of that loan, while Carl's stay as before the gift, so 4 apples
// are lost. With --received the gift goes to Bob, and 4 are duplicated. --control omits the reading handler.
// Variants: --received
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.apple]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("get_self", function(player) return player end)
nimbara.define_action("read_balance", function(_, other) return other.balance end)` });
const accounts = ["ada", "bob", "carl"];
const countApples = ({ privateState }) => privateState.inventory.reduce((sum, { quantity }) => sum + Number(quantity), 0);
const [ada, bob, carl] = await cluster.connectClients(...accounts);
for (const client of [ada, bob, carl]) await callAction(client, "mint", { type: "apple", quantity: 10 });
for (const client of [bob, carl]) await teleportPlayer(client, 1900, 50);
const [giver, recipient] = hasOption("--received") ? [carl, bob] : [bob, carl];
await forceRecovery(cluster, 1, false, async () => {
  await requireOk(giver.actions.give(recipient.self.id, giver.privateState.inventory[0].id, 4));
  await waitUntil("the gift has arrived", () => countApples(recipient) === 14);
  if (!IS_CONTROL) await callAction(ada, "read_balance", await callAction(bob, "get_self"));
  else await requireOk(bob.actions.remotePay(ada.self.id, 1)); // It causes a gap too.
});
for (const client of [ada, bob, carl]) client.abortSession();
console.log(await restoreInPlace(cluster));
const clients = await cluster.connectClients(...accounts);
await sleep(3000);
console.log(clients.map(countApples));
expectEqual("the city's number of apples", clients.map(countApples).reduce((sum, count) => sum + count), 30);
