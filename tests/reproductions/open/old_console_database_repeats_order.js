// After console.sqlite is replaced by an older copy, a repeated request with a later idempotency key applies again.
// --control keeps the database.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const client = await cluster.connectClient("ada");
const [directory, copy] = ["console", "console_copy"].map((name) => `${cluster.directory}/${name}`);
async function restartConsole(changeFiles) {
  await cluster.stopProcesses("console", "SIGTERM");
  changeFiles();
  cluster.startProcesses("console");
  await cluster.waitForConsole();
}
async function sendOrder() {
  const values = { account: "ada", amount: 100, reason: "Order 1" };
  await waitUntil("the order has its result", async () => [200, 409].includes((await cluster.callApi("mint", values, { "Idempotency-Key": "order-1" })).status));
  await cluster.waitForHistory(client);
  return client.privateState.balance;
}
await restartConsole(() => fs.cpSync(directory, copy, { recursive: true }));
const balance = client.privateState.balance + 100;
assert.equal(await sendOrder(), balance);
await restartConsole(() => IS_CONTROL || fs.cpSync(copy, directory, { recursive: true }));
expectEqual("the balance after the repetition", await sendOrder(), balance);
