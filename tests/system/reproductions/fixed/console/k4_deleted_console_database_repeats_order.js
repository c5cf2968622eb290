// After the console's database is deleted, a repeated request with the same idempotency key mints again, and `status` has no problem.
// --control restarts the console with its database.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const client = await cluster.connectClient("ada");
async function sendOrder() {
  await waitUntil("the order has its result", async () => {
    const { status } = await cluster.callApi("mint", { account: "ada", amount: 100, reason: "Order 1" }, { "Idempotency-Key": "order-1" });
    return status === 200;
  });
  await cluster.waitForHistory(client);
  return client.privateState.balance;
}
assert.equal(await sendOrder(), 600);
await cluster.restartConsole(() => {
  if (!IS_CONTROL) for (const suffix of ["", "-wal", "-shm"]) fs.rmSync(`${cluster.directory}/console/console.sqlite${suffix}`, { force: true });
});
console.log("problems:", (await cluster.requireApi("status")).problems);
expectEqual("the balance after the repetition", await sendOrder(), 600);
