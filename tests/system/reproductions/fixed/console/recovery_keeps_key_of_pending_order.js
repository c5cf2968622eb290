// A forced recovery loses a confirmed order, and a second order gets status 500 during the outage. The second one never
// runs, and each repetition gets UNKNOWN, although the console has rolled the first one back. --control loses no record.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ hasConsole: true, script: PAYMENT_SCRIPT });
await (await cluster.connectClient("ada")).logout();
const sendOrder = (key) => cluster.callApi("invoke", { action: "pay", account: "ada" }, { "Idempotency-Key": key });
const awaitOrder = (key) => waitUntil(`${key} has a result`, async () => {
  const { status, body } = await sendOrder(key);
  return ![202, 503].includes(status) && body.result;
});

assert.equal(await awaitOrder("order-0"), "OK");
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  assert.equal(await awaitOrder("order-1"), "OK");
  await sleep(1000);
  await cluster.stopProcesses(cluster.listReplicaNames(0).filter((name) => cluster.isRunning(name)));
  assert.equal((await sendOrder("order-2")).status, 500);
  await cluster.stopProcesses("console", "SIGTERM");
  cluster.startProcesses("replica-0"); // forceRecovery stops at least one replica.
});
fs.rmSync(`${cluster.directory}/history`, { recursive: true });
cluster.startProcesses("console");
await cluster.waitForConsole();

const results = [await awaitOrder("order-2"), await awaitOrder("order-1"), await awaitOrder("order-2")];
const { privateState } = await cluster.connectClient("ada");
expectEqual("the results and the balance", [results, privateState.balance], [["OK", "OK", "OK"], 800]);
