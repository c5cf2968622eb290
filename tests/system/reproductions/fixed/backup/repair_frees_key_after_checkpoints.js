// A shop's order pays 100 to Bob in district 1. A forced recovery of shard 0 loses the order, and district 1 keeps running for two
// checkpoints. `restore --from-replicas` prints that shard 1 has imported a lost sending, but frees the order's idempotency key, so the
// repeated request pays again. The sizes are 1/256 of the defaults. In --control district 1 stays idle after the recovery.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, growLog, removeKeptCheckpoints, restoreInPlace, shrinkLog } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, configureProcesses: (stoppedCluster) => shrinkLog(stoppedCluster, 1) });
const bob = await cluster.connectClient("bob");
await teleportPlayer(bob, 1900, 50);
await growLog(bob, 2048);
await cluster.waitForHistory(bob);
await cluster.requireApi("announce", { text: "Welcome" });
const sendOrder = () => cluster.callApi("mint", { account: "bob", amount: 100, reason: "shop" }, { "Idempotency-Key": "order-1" });
await forceRecovery(cluster, 0, false, async () => {
  await sendOrder();
  await waitUntil("Bob has the payment", () => bob.privateState.balance === 600);
  await cluster.stopProcesses("console", "SIGTERM");
});
if (!IS_CONTROL) await growLog(bob, 768);
bob.abortSession();
fs.rmSync(`${cluster.directory}/history`, { recursive: true }); // Its checkpoint would let the repair read the import.
await removeKeptCheckpoints(cluster, 1);
console.log(await restoreInPlace(cluster));
await cluster.waitForConsole();
await waitUntil("the repeated request has a result", async () => ![202, 503].includes((await sendOrder()).status));
const client = await cluster.connectClient("bob");
await sleep(2000);
expectEqual("Bob's balance after one order of 100", client.privateState.balance, 600);
