// A forced recovery of a single shard loses records that a reader has seen, and history/ is moved away as the manual says. The
// rebuilt history reuses their sequences, and accepts the reader's cursor, which skips saved events. --control loses no record.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ hasConsole: true, script: 'nimbara.define_action("order", function(_, name) nimbara.emit_event("order", name) end)' });
async function sendOrders(account) {
  const client = await cluster.connectClient(account);
  const names = Array.from({ length: 10 }, (_, index) => `${account}-${index}`);
  for (const name of names) await callAction(client, "order", name);
  return { client, names };
}
let cursor;
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  const { client } = await sendOrders("ada");
  await cluster.waitForEntry("ada", ({ payload }) => payload === "ada-9");
  cursor = (await cluster.requireApi("events?names=order")).next;
  await client.logout();
  await cluster.stopProcesses("console", "SIGTERM");
});
for (const name of ["node-0", "gateway-0"]) if (!cluster.isRunning(name)) cluster.startProcesses(name);
const { client, names } = await sendOrders("bob");
fs.renameSync(`${cluster.directory}/history`, `${cluster.directory}/former_history`);
cluster.startProcesses("console");
await cluster.waitForConsole();
await cluster.waitForHistory(client);

// The manual's procedure for a refused cursor is to continue with after=0.
const { status } = await cluster.callApi(`events?names=order&after=${cursor}`);
const { entries, has_gap } = await cluster.requireApi(`events?names=order&after=${status === 400 ? 0 : cursor}`);
expectEqual(`the saved orders that cursor ${cursor} skips (status ${status}, has_gap ${has_gap})`,
  names.filter((name) => !entries.some(({ payload }) => payload === name)), []);
