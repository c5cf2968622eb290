// After console.sqlite is replaced by an older copy, a repeated request with a later idempotency key applies again.
// --control keeps the database. With --status, the status reports the gap before any request.
// Variants: --status
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, hasOption, requireCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const client = await cluster.connectClient("ada");
const [directory, copy] = ["console", "console_copy"].map((name) => `${cluster.directory}/${name}`);
async function sendOrder(key = "order-1") {
  const values = { account: "ada", amount: 100, reason: "Order 1" };
  await waitUntil("the order has its result, or is refused for a gap", async () => {
    const { status, body } = await cluster.callApi("mint", values, { "Idempotency-Key": key });
    return [200, 409].includes(status) || /older copy/.test(body.error);
  });
  await cluster.waitForHistory(client);
  return client.privateState.balance;
}
const listGaps = async () => (await cluster.requireApi("status")).problems.filter((problem) => /older copy/.test(problem));
await sendOrder("order-0");
await cluster.restartConsole(() => fs.cpSync(directory, copy, { recursive: true }));
const balance = client.privateState.balance + 100;
assert.equal(await sendOrder(), balance);
await cluster.restartConsole(() => IS_CONTROL || fs.cpSync(copy, directory, { recursive: true }));
if (hasOption("--status")) expectEqual("the number of reported gaps", (await listGaps()).length, IS_CONTROL ? 0 : 1);
expectEqual("the balance after the repetition", await sendOrder(), balance);
if (!IS_CONTROL) {
  assert.equal((await cluster.callApi("announce", { text: "No key" })).status, 200);
  await cluster.restartConsole();
  expectEqual("the balance after an unkeyed operation and a restart", await sendOrder(), balance);
  const known = await cluster.callApi("mint", { account: "ada", amount: 100, reason: "Order 1" }, { "Idempotency-Key": "order-0" });
  expectEqual("the status for a known key", known.status, 200);
  const gaps = await listGaps();
  expectEqual("the number of reported gaps", gaps.length, 1);
  await requireCommand("staff", "acknowledge", gaps[0].match(/acknowledge (\d+)/)[1], cluster.directory);
  await cluster.restartConsole();
  expectEqual("the gaps after the acknowledgement", await listGaps(), []);
  expectEqual("the balance after a new order", await sendOrder("order-2"), balance + 100);
}
