// A backup is taken while the console is stopped, so the restored history lacks the last orders and records a gap. An integration's
// cursor passes those orders, whose effects the city has, and no page has `has_gap`. --control keeps the console running.
// With --from-replicas the console runs, and the restore is from the replicas, which omits the whole history.
// Variants: --from-replicas
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireCommand } from "../../harness/index.js";
import { restoreCluster } from "../../harness/backup.js";

const cluster = await Cluster.start({ hasConsole: true, script: `
nimbara.define_action("order", function(player, name)
  nimbara.mint_money(player, 1)
  nimbara.emit_event("order", name)
end)` });
let client = await cluster.connectClient("ada");
await callAction(client, "order", "first");
await cluster.waitForHistory(client);
let cursor = (await cluster.requireApi("events?names=order")).next;

const isFromReplicas = hasOption("--from-replicas");
if (!IS_CONTROL && !isFromReplicas) await cluster.stopProcesses("console", "SIGTERM");
await callAction(client, "order", "second");
if (cluster.isRunning("console")) await cluster.waitForHistory(client);
await client.logout();

const source = `${cluster.directory}-source`;
process.on("exit", () => fs.rmSync(source, { recursive: true, force: true }));
if (isFromReplicas) {
  await cluster.stopAllProcesses();
  fs.cpSync(cluster.directory, source, { recursive: true });
  await restoreCluster(cluster, source, "--from-replicas");
} else {
  await requireCommand("backup", cluster.directory, "-o", source);
  await restoreCluster(cluster, source);
}
client = await cluster.connectClient("ada");
assert.equal(client.privateState.balance, 502);
await callAction(client, "order", "third");
await cluster.waitForHistory(client);

const orders = [];
let hasGap = false;
for (let hasMore = true; hasMore;) {
  const page = await cluster.requireApi(`events?names=order&after=${cursor}`);
  orders.push(...page.entries.map(({ payload }) => payload));
  hasGap ||= page.has_gap;
  [cursor, hasMore] = [page.next, page.has_more];
}
assert.ok(orders.includes("third"));
const gapCount = (await cluster.requireApi("status")).history.gaps.length;
expectEqual(`whether the reader gets the second order or has_gap (orders: ${orders}; recorded gaps: ${gapCount})`, orders.includes("second") || hasGap, true);
