// A forced recovery loses a paid order. The shop repeats the request with its idempotency key, and gets status 200, "done and
// saved", although the player lacks the order. A restore frees such a key. --control loses no record.
import fs from "node:fs";
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, waitUntil } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ hasConsole: true, script: PAYMENT_SCRIPT });
await (await cluster.connectClient("ada")).logout();
await cluster.requireApi("invoke", { action: "pay", account: "ada" });
const sendOrder = () => waitUntil("the order has a final result", async () => {
  const response = await cluster.callApi("invoke", { action: "pay", account: "ada" }, { "Idempotency-Key": "order-2" });
  return ![202, 503].includes(response.status) && response;
});
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  await sendOrder();
  await cluster.stopProcesses("console", "SIGTERM");
});
for (const name of ["node-0", "gateway-0"]) if (!cluster.isRunning(name)) cluster.startProcesses(name);
fs.renameSync(`${cluster.directory}/history`, `${cluster.directory}/former_history`);
cluster.startProcesses("console");
await cluster.waitForConsole();
await cluster.requireApi("announce", { text: "The console has logged in." });

const { status, body } = await sendOrder();
const { balance } = (await cluster.connectClient("ada")).privateState;
expectEqual(`whether a repeated order has status 200 (${status} ${body.result}) without its payment (balance ${balance})`, status === 200 && balance !== 700, false);
