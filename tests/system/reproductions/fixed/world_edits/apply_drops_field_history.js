// The only remaining disk of shard 0 lacks a new field and a change of its default. `apply` of the former files then drops the
// field's history in shard 1, so `apply` of the newest files turns a player's 400 into 0. --control omits the first apply.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile } from "../../harness/index.js";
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
if (!IS_CONTROL) await cluster.applyFiles({ "world.toml": makeWorldFile(), "scripts/main.lua": makeCreditScript(0) });
await cluster.applyFiles(makeCreditFiles(0, 3));
await waitForEdit(client, 3);
expectEqual("the credit", await callAction(client, "get_credit"), 400);
