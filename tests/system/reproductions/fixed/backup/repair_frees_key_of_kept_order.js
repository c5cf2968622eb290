// The console mints 100 for a player in district 1, and a forced recovery of shard 0 loses only the service character's action.
// `restore --from-replicas` keeps the money, but marks the order ROLLED_BACK and frees its idempotency key, so a repeated request
// mints again. --control loses no record.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 50);
await cluster.waitUntilConsoleShowsShard("ada", 1);
const sendOrder = (key) => cluster.callApi("mint", { account: "ada", amount: 100, reason: "shop" }, { "Idempotency-Key": key });
assert.equal((await sendOrder("order-0")).body.result, "OK");
await ada.logout();
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  assert.equal((await sendOrder("order-1")).status, 200);
  await cluster.stopProcesses("console", "SIGTERM");
});
console.log(await restoreInPlace(cluster));
await cluster.waitForConsole();
await waitUntil("the repeated request has a result", async () => ![202, 503].includes((await sendOrder("order-1")).status));
const client = await cluster.connectClient("ada");
await sleep(3000);
expectEqual("the balance after two orders of 100", client.privateState.balance, 700);
