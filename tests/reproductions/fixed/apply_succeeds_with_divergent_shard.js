// A forced recovery of shard 0 loses edits, so `apply` raises the version. If an election loses the reply to that,
// `apply` exits with 0 although shard 1 keeps the lost scripts. --control omits the election.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, sleep } from "../harness/index.js";

const makeFiles = (editIndex) => ({ "scripts/main.lua": `-- Edit ${editIndex}` });
const cluster = await Cluster.start({ shardCount: 2, script: "-- Edit 0" });
await cluster.waitForVoters(0, 3);
const replicaNames = cluster.listReplicaNames(0);
const survivorName = await cluster.findLeaderName();
await cluster.stopProcesses(survivorName);
for (const editIndex of [1, 2, 3]) await cluster.applyFiles(makeFiles(editIndex));
const lostNames = replicaNames.filter((name) => name !== survivorName);
await cluster.stopProcesses(lostNames);
for (const name of lostNames) {
  fs.rmSync(`${cluster.directory}/data/${name}`, { recursive: true });
  cluster.commandLines.get(name).push("--force-recovery");
}
cluster.startProcesses(replicaNames);
await cluster.waitForVoters(0, 3);

cluster.writeFiles(makeFiles(0));
const leaderName = await cluster.findLeaderName();
const followerNames = replicaNames.filter((name) => name !== leaderName);
if (!IS_CONTROL) cluster.sendSignal(followerNames, "SIGSTOP"); // The leader accepts proposals for 350 ms more.
const applied = requireCommand("apply", cluster.directory);
await sleep(800);
cluster.sendSignal(followerNames, "SIGCONT");
await applied;
expectEqual("whether a second apply finds a different definition", (await requireCommand("apply", cluster.directory)).includes("different definition"), false);
