// The console's database is deleted, and the new one's first action is that of an erasure. A repeated order then applied again.
// --control omits the erasure.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const [ada] = await cluster.connectClients("ada", "bob");
const sendOrder = () => cluster.callApi("mint", { account: "ada", amount: 100, reason: "Order 1" }, { "Idempotency-Key": "order-1" });
await cluster.waitForHistory(ada);
const first = await sendOrder();
assert.equal(first.status, 200);
await cluster.stopProcesses("console", "SIGTERM");
for (const suffix of ["", "-wal", "-shm"]) fs.rmSync(`${cluster.directory}/console/console.sqlite${suffix}`, { force: true });
fs.rmSync(`${cluster.directory}/console/local.json`, { force: true });
cluster.startProcesses("console");
const isServed = (name, values) => cluster.callApi(name, values).then(({ status }) => status === 200, () => false);
await waitUntil("the console answers", () => isServed("object?object=bob"));
if (!IS_CONTROL) await waitUntil("bob is erased", () => isServed("erase", { account: "bob" }));

expectEqual("the response to the repeated order", await sendOrder(), first);
await cluster.waitForHistory(ada);
expectEqual("the balance", ada.privateState.balance, 600);
