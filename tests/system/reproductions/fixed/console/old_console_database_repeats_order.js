// After console.sqlite is replaced by an older copy, a repeated request with a later idempotency key applies again.
// --control keeps the database.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const client = await cluster.connectClient("ada");
const [directory, copy] = ["console", "console_copy"].map((name) => `${cluster.directory}/${name}`);
async function sendOrder(key = "order-1") {
  const values = { account: "ada", amount: 100, reason: "Order 1" };
  await waitUntil("the order has its result", async () => {
    const { status } = await cluster.callApi("mint", values, { "Idempotency-Key": key });
    return status === 200;
  });
  await cluster.waitForHistory(client);
  return client.privateState.balance;
}
await sendOrder("order-0");
await cluster.restartConsole(() => fs.cpSync(directory, copy, { recursive: true }));
const balance = client.privateState.balance + 100;
assert.equal(await sendOrder(), balance);
await cluster.restartConsole(() => IS_CONTROL || fs.cpSync(copy, directory, { recursive: true }));
expectEqual("the balance after the repetition", await sendOrder(), balance);
assert.equal((await cluster.callApi("announce", { text: "No key" })).status, 200);
await cluster.restartConsole();
expectEqual("the balance after an unkeyed operation and a restart", [await sendOrder(), await sendOrder("order-0")], [balance, balance]);
expectEqual("the gaps", (await cluster.requireApi("status")).operation_gaps, []);
expectEqual("the balance after a new order", await sendOrder("order-2"), balance + 100);
