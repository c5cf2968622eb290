// The log trims entries while the console is down. The page of `events` for an integration's earlier cursor then omits them
// without has_gap. --control keeps the entries in the log.
import { randomBytes } from "node:crypto";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, script: `
nimbara.define_action("order", function(_, name) nimbara.emit_event("order", name) end)`,
configureProcesses(cluster) {
  const options = ["--checkpoint-interval", 16_384, "--segment-size", 8192, "--retained-log-size", 16_384, "--reader-log-size", 200_000];
  for (const name of IS_CONTROL ? [] : cluster.listReplicaNames(0)) cluster.commandLines.get(name).push(...options);
} });
const token = await requireCommand("staff", "add", "shop", cluster.directory, "--role", "integration", "--events", "order");
async function readPage(cursor) {
  const { body } = await cluster.callApi(`events?after=${cursor}`, undefined, { Authorization: `Bearer ${token}` });
  return { cursor: body.next, summary: { orders: body.entries.map(({ payload }) => payload), hasGap: body.has_gap } };
}
const client = await cluster.connectClient("ada");
await callAction(client, "order", "first");
await cluster.waitForHistory(client);
const firstPage = await readPage(0);
expectEqual("the page before the gap", firstPage.summary, { orders: ["first"], hasGap: false });

await cluster.restartConsole(async () => {
  await callAction(client, "order", "trimmed");
  for (let count = 0; count < 60; ++count) await callAction(client, "ping", randomBytes(4000).toString("hex"));
  await cluster.stopProcesses(cluster.listReplicaNames(0), "SIGTERM"); // A replica also keeps recent entries in memory.
  cluster.startProcesses(cluster.listReplicaNames(0));
});
await callAction(client, "order", "last");
await cluster.waitForHistory(client);
const secondPage = await readPage(firstPage.cursor);
expectEqual("the page across the gap", secondPage.summary, IS_CONTROL ? { orders: ["trimmed", "last"], hasGap: false } : { orders: ["last"], hasGap: true });
expectEqual("the page after the gap", (await readPage(secondPage.cursor)).summary, { orders: [], hasGap: false });
