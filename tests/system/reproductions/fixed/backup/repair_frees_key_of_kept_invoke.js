// An `invoke` pays 100 to a player in district 1, and a forced recovery of shard 0 loses only the service character's action.
// `restore --from-replicas` keeps the money, but frees the order's idempotency key, so a repeated request pays again. With
// --departure, a `mint` pays the player in district 0, who then takes the money to district 1. --control loses no record.
// Variants: --departure
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, hasOption, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const hasDeparture = hasOption("--departure");
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: PAYMENT_SCRIPT });
const ada = await cluster.connectClient("ada");
const moveToSecondDistrict = async () => {
  await teleportPlayer(ada, 1900, 50);
  await cluster.waitUntilConsoleShowsShard("ada", 1);
};
const [command, values] = hasDeparture ? ["mint", { amount: 100, reason: "shop" }] : ["invoke", { action: "pay" }];
const sendOrder = (key) => cluster.callApi(command, { account: "ada", ...values }, { "Idempotency-Key": key });
if (!hasDeparture) await moveToSecondDistrict();
assert.equal((await sendOrder("order-0")).body.result, "OK");
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  assert.equal((await sendOrder("order-1")).status, 200);
  if (hasDeparture) await moveToSecondDistrict();
  await cluster.stopProcesses("console", "SIGTERM");
});
ada.abortSession();
console.log(await restoreInPlace(cluster));
await cluster.waitForConsole();
await waitUntil("the repeated request has a result", async () => ![202, 503].includes((await sendOrder("order-1")).status));
const client = await cluster.connectClient("ada");
await sleep(3000);
expectEqual("the balance after two orders of 100", client.privateState.balance, 700);
