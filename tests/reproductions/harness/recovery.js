// The forced recovery of docs/operations.md after the loss of two disks.
import fs from "node:fs";
import { sleep } from "../../audit/support.js";

// The survivor lacks the records of `writeRecords`, unless `isLossless` is set.
export async function forceRecovery(cluster, shard, isLossless, writeRecords) {
  await cluster.waitForVoters(shard, 3);
  await sleep(1500);
  const leaderName = await cluster.findLeaderName(shard);
  const names = cluster.listReplicaNames(shard);
  const survivorName = isLossless ? leaderName : names.find((name) => name !== leaderName);
  if (!isLossless) await cluster.stopProcesses(survivorName);
  await writeRecords();
  await sleep(1500);
  await cluster.stopProcesses(names.filter((name) => cluster.isRunning(name)));
  const emptyNames = names.filter((name) => name !== survivorName);
  for (const name of emptyNames) {
    fs.rmSync(`${cluster.directory}/data/${name}`, { recursive: true });
    cluster.commandLines.get(name).push("--force-recovery");
  }
  cluster.startProcesses(names);
  for (const name of emptyNames) cluster.commandLines.get(name).pop();
  await cluster.waitForVoters(shard, 3);
  await sleep(6000);
}
