// The gateway's link to the console stalls while an order and a later mint are applied. The history shows only the mint's result.
// A forced recovery loses both. The console logs in with the order as its backlog, and therefore rolls nothing back: the repeated
// mint gets status 200, although the player lacks the money. --control omits the order.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, ProxyGroup, expectEqual, waitUntil } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

let proxies;
const cluster = await Cluster.start({
  hasConsole: true,
  script: 'nimbara.define_action("order", function() end, { is_privileged = true })',
  configureProcesses: async ({ commandLines, gateways }) => {
    proxies = await ProxyGroup.start(gateways);
    commandLines.get("console").push("--gateways", proxies.addresses);
  },
});
await (await cluster.connectClient("ada")).logout();
await cluster.requireApi("invoke", { action: "order" });
const sendMint = () => cluster.callApi("mint", { account: "ada", amount: 100, reason: "refund" }, { "Idempotency-Key": "refund-1" });
const findOperation = async (command) => (await cluster.requireApi("log")).operations.find((operation) => operation.command === command);
await forceRecovery(cluster, 0, false, async () => {
  proxies.stallDownlink(proxies.addresses[0]);
  if (!IS_CONTROL) {
    cluster.callApi("invoke", { action: "order" }, { "Idempotency-Key": "order-2" }).catch(() => {});
    await waitUntil("the order is pending", async () => (await findOperation("invoke")).result === "PENDING");
  }
  sendMint().catch(() => {});
  await waitUntil("the mint is done", async () => (await findOperation("mint"))?.result === "OK");
  assert.equal((await findOperation("invoke")).result, IS_CONTROL ? "OK" : "PENDING");
  await cluster.stopProcesses("console");
});
proxies.resumeTraffic();
for (const name of ["node-0", "gateway-0"]) if (!cluster.isRunning(name)) cluster.startProcesses(name);
fs.renameSync(`${cluster.directory}/history`, `${cluster.directory}/former_history`);
cluster.startProcesses("console");
await cluster.waitForConsole();
await cluster.waitForOperations();

const { status, body } = await waitUntil("the mint has a final result", async () => {
  const response = await sendMint();
  return ![202, 503].includes(response.status) && response;
});
const { balance } = (await cluster.connectClient("ada")).privateState;
expectEqual(`whether the repeated mint has status 200 (${status} ${body.result}) without its money (balance ${balance})`, status === 200 && balance !== 600, false);
