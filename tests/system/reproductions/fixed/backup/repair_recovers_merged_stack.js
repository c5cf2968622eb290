// Ada sends 4 apples to Bob in district 1, who merges them into his stack and travels to district 0. A forced recovery of shard 1 loses
// these records. `restore --from-replicas` kept Bob's 14, and put the 4 into a recovery account too. --control omits the merge.
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.apple]\nkind = "item"\nmax_stack_size = 100' });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const giftId = await callAction(ada, "mint", { type: "apple", quantity: 4 });
const stackId = await callAction(bob, "mint", { type: "apple", quantity: 10 });
await teleportPlayer(bob, 1900, 50);
await forceRecovery(cluster, 1, false, async () => {
  await requireOk(ada.actions.remoteGive(bob.self.id, giftId, 4));
  await waitUntil("the gift has arrived", () => bob.privateState.inventory.length === 2);
  if (!IS_CONTROL) await requireOk(bob.actions.mergeStacks(giftId, stackId));
  await teleportPlayer(bob, 50, 50);
});
for (const client of [ada, bob]) client.abortSession();
console.log(await restoreInPlace(cluster));
await cluster.connectClients("ada", "bob");
await sleep(2000);
const file = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", file);
expectEqual("the city's number of apples", Number(execFileSync("sqlite3", [file, "SELECT sum(quantity) FROM objects"])), 14);
