// The only remaining disk of shard 0 lacks two edits: a new field, and a change of its default. `apply` of the unchanged files
// then replaces the field's first default in shard 1, which lost no record, so a player's 400 becomes 0.
// --control omits that apply.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, runCommand } from "../../harness/index.js";
import { connectInSecondShard, makeCreditFiles, makeCreditScript, restoreFromSurvivor, waitForEdit } from "../../harness/lost_edits.js";

const cluster = await Cluster.start({ shardCount: 2, script: makeCreditScript(0) });
let client = await connectInSecondShard(cluster);

const survivorName = await cluster.findLeaderName();
await cluster.stopProcesses(survivorName);
await cluster.applyFiles(makeCreditFiles(400, 1));
await cluster.applyFiles(makeCreditFiles(0, 2));
await waitForEdit(client, 2);
for (const credit of [100, 400]) await callAction(client, "set_credit", credit);
await client.logout();

await restoreFromSurvivor(cluster, survivorName);
client = await cluster.connectClient("ada");
await waitForEdit(client, 2);
assert.equal(await callAction(client, "get_credit"), 400);
if (!IS_CONTROL) await runCommand("apply", cluster.directory); // A refusal is correct.
await cluster.stopProcesses("node-1"); // A new session loads the shard's current definition.
cluster.startProcesses("node-1");
await waitForEdit(client, 2);
expectEqual("the credit", await callAction(client, "get_credit"), 400);
