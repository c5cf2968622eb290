// A forced recovery of shard 0 loses a field's first default. A later migration to another
// field then reads 0 instead of a player's confirmed 400 in shard 1. In --control shard 0 loses no edit.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireCommand, waitUntil } from "../../harness/index.js";
import { connectInSecondShard, makeCreditFiles, makeCreditScript, waitForEdit } from "../../harness/lost_edits.js";
import { restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, script: makeCreditScript(0) });
let client = await connectInSecondShard(cluster);

const replicaNames = cluster.listReplicaNames(0);
const survivorName = await cluster.findLeaderName();
if (!IS_CONTROL) await cluster.stopProcesses(survivorName);
await cluster.applyFiles(makeCreditFiles(400, 1));
await cluster.applyFiles(makeCreditFiles(0, 2));
await waitForEdit(client, 2);
for (const credit of [100, 400]) await callAction(client, "set_credit", credit);
await client.logout();

const processNames = [...cluster.commandLines.keys()];
await cluster.stopProcesses(processNames.filter((name) => cluster.isRunning(name)));
for (const name of replicaNames.filter((name) => name !== survivorName)) {
  cluster.eraseDisks(name);
  cluster.commandLines.get(name).push("--force-recovery");
}
cluster.startProcesses(processNames);
for (const name of replicaNames.filter((name) => name !== survivorName)) cluster.commandLines.get(name).pop();
if (!IS_CONTROL) {
  await waitUntil("shard 0 reports the lost edits", async () =>
    (await cluster.fetchStatus(0)).recovery_fence?.gaps?.some((gap) => gap.includes("versions of the definition")));
  await restoreInPlace(cluster);
}
client = await cluster.connectClient("ada");
await waitForEdit(client, 2);
assert.equal(await callAction(client, "get_credit"), 400);
await requireCommand("apply", cluster.directory);
cluster.writeFiles({
  "world.toml": makeWorldFile('[types.character]\nversion = 2\nfields.new_credit.type = "integer"'),
  "scripts/main.lua": `${makeCreditScript(3).replaceAll("fields.credit", "fields.new_credit")}
nimbara.define_migration("character", 2, function(fields) fields.new_credit, fields.credit = fields.credit, nil end)`,
});
await requireCommand("apply", cluster.directory);
await waitForEdit(client, 3);
expectEqual("the credit", await callAction(client, "get_credit"), 400);
