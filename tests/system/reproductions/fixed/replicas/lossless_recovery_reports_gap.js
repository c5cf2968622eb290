// Shard 1 has no node, so a restarted follower's verification is the last entry of its log. A search across the border
// saves that entry's index. Shard 1 then loses one disk, and its two survivors, which have every entry, force a recovery.
// The fence compares the index with that of the last record, reports a gap, and never lifts.
// --control omits the restart of the follower.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("search", function(player) return #nimbara.find_nearby(player, 30) end)` });
const client = await cluster.connectClient("ada");
await teleportPlayer(client, 990, 500);
await cluster.waitForVoters(1, 3);
await cluster.stopProcesses("node-1");
await waitUntil("shard 1 writes no more records", async () => {
  const { applied_index: index } = await cluster.fetchStatus(1);
  await sleep(3000);
  return (await cluster.fetchStatus(1)).applied_index === index;
});
const names = cluster.listReplicaNames(1);
const leaderName = await cluster.findLeaderName(1);
const [followerName, lostName] = names.filter((name) => name !== leaderName);
if (!IS_CONTROL) {
  await cluster.stopProcesses(followerName, "SIGTERM");
  cluster.startProcesses(followerName);
  await sleep(1000);
  await cluster.waitForVoters(1, 3);
}
await callAction(client, "search");
await sleep(1000);

await cluster.stopProcesses(names);
cluster.eraseDisks(lostName);
for (const name of [leaderName, followerName]) cluster.commandLines.get(name).push("--force-recovery");
cluster.startProcesses([leaderName, followerName, "node-1"]);
const status = await waitUntil("shard 1 serves or has a gap", async () => {
  const status = await cluster.fetchStatus(1);
  return (status.recovery_fence?.gaps?.length > 0 || (!status.recovery_fence && status.nodes?.some((node) => !node.is_closed))) && status;
});
expectEqual("the gaps after a recovery that has lost no entry", status.recovery_fence?.gaps ?? [], []);
