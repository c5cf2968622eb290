// console.sqlite is lost, the console starts a new one, and an order is applied. Then the operator puts a copy of the lost
// database back. The console reports no problem, and the
// repeated order mints again. --control takes the copy from the new database, before the order.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const client = await cluster.connectClient("ada");
const paths = ["", "-wal", "-shm"].map((suffix) => `${cluster.directory}/console/console.sqlite${suffix}`);
const removeDatabase = () => paths.forEach((path) => fs.rmSync(path, { force: true }));
const readDatabase = () => paths.filter(fs.existsSync).map((path) => [path, fs.readFileSync(path)]);
async function sendOrder(key) {
  await waitUntil("the order has its result", async () => {
    const { status } = await cluster.callApi("mint", { account: "ada", amount: 100, reason: key }, { "Idempotency-Key": key });
    return status === 200;
  });
  await cluster.waitForHistory(client);
  return client.privateState.balance;
}
assert.equal(await sendOrder("order-1"), 600);
let copy;
await cluster.restartConsole(() => {
  copy = readDatabase();
  removeDatabase();
});
if (IS_CONTROL) await cluster.restartConsole(() => (copy = readDatabase()));
assert.equal(await sendOrder("order-2"), 700);
await cluster.restartConsole(() => {
  removeDatabase();
  for (const [path, bytes] of copy) fs.writeFileSync(path, bytes, { mode: 0o600 });
});
console.log("problems:", (await cluster.requireApi("status")).problems);
expectEqual("the balance after the repetition of order-2", await sendOrder("order-2"), 700);
