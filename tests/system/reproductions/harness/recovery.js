// The forced recovery of docs/operations.md after the loss of two disks.
import fs from "node:fs";
import { sleep } from "../../../audit/support.js";
import { requireCommand } from "./process_group.js";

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

// Replaces the city by a restore at the same addresses, and returns the output of `restore`. Without
// `backupDirectory`, it restores from the replicas.
export async function restoreInPlace(cluster, backupDirectory) {
  const names = [...cluster.commandLines.keys()];
  await cluster.stopProcesses(names.filter((name) => cluster.isRunning(name)));
  const restoredDirectory = `${cluster.directory}/restored`;
  const source = backupDirectory ? [backupDirectory] : ["--from-replicas", cluster.directory];
  const output = await requireCommand("restore", ...source, restoredDirectory, "--replicas", cluster.replicas, "--gateways", cluster.gateways);
  for (const name of fs.readdirSync(restoredDirectory)) {
    fs.rmSync(`${cluster.directory}/${name}`, { recursive: true, force: true });
    fs.renameSync(`${restoredDirectory}/${name}`, `${cluster.directory}/${name}`);
  }
  cluster.startProcesses(names.filter((name) => name !== "backup"));
  return output;
}
