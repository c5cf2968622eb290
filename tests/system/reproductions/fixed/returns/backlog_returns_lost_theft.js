// Ada pays Bob 100, and a return of that transfer has status 202 while the node is down. A forced recovery loses the payment.
// The console sends the return from its backlog, which takes 100 from Bob for a transfer that the city no longer has.
// --control loses no record.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, requireOk, sleep } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ hasConsole: true });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await cluster.requireApi("announce", { text: "Welcome" });
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  await requireOk(ada.actions.remotePay(bob.self.id, 100));
  const { sequence: transfer } = await cluster.waitForEntry("bob", (entry) => entry.name === "transfer.deliver");
  await cluster.waitForHistory(bob);
  await cluster.stopProcesses("node-0");
  const response = await cluster.callApi("return", { account: "ada", transfer, reason: "fraud" }, { "Idempotency-Key": "return-1" });
  assert.equal(response.status, 202, JSON.stringify(response.body));
  await cluster.stopProcesses("console", "SIGTERM");
});
for (const client of [ada, bob]) client.abortSession();
fs.rmSync(`${cluster.directory}/history`, { recursive: true });
cluster.startProcesses(["node-0", "console"]);
await cluster.waitForConsole();
await cluster.waitForOperations();
const clients = await cluster.connectClients("ada", "bob");
await sleep(2000);
expectEqual("the balances of Ada and Bob", clients.map(({ privateState }) => privateState.balance), [500, 500]);
