// Ada in district 0 pays 100 to Bob in district 1, and staff return it. A forced recovery of shard 1 loses the return's execution.
// `restore --from-replicas` debits Bob for the goods that Ada has, and also delivers the command again, so Bob pays twice.
// --control loses no record.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, expectEqual, requireOk, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 50);
await cluster.waitUntilConsoleShowsShard("bob", 1);
await requireOk(ada.actions.remotePay(bob.self.id, 100));
const { sequence: transfer } = await cluster.waitForEntry("bob", (entry) => entry.name === "transfer.deliver");
await cluster.waitForHistory(bob);
await forceRecovery(cluster, 1, IS_CONTROL, async () => {
  assert.equal((await cluster.requireApi("return", { account: "ada", transfer, reason: "fraud" })).result, "OK");
  await cluster.stopProcesses("console", "SIGTERM");
});
for (const client of [ada, bob]) client.abortSession();
console.log(await restoreInPlace(cluster));
await cluster.waitForConsole();
const clients = await cluster.connectClients("ada", "bob");
await sleep(3000);
expectEqual("the balances of Ada and Bob", clients.map(({ privateState }) => privateState.balance), [500, 500]);
