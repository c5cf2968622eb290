// The forced recovery of docs/operations/operations.md after the loss of two disks.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { sleep } from "../../../audit/support.js";
import { callAction } from "./players.js";
import { Cluster, allocateAddress, requireCommand } from "./cluster.js";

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
    cluster.eraseDisks(name);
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
  await cluster.stopAllProcesses();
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

// A shard of five replicas, of which the stopped replica-0 knows only three. The action "increment" returns a counter.
export async function startWithLaggingReplica() {
  const cluster = await Cluster.start({
    tables: `[types.character.fields]\ncounter = { type = "integer" }\n`,
    script: `nimbara.define_action("increment", function(player)
      player.fields.counter = player.fields.counter + 1
      return player.fields.counter
    end)`,
  });
  const client = await cluster.connectClient("alice");
  await cluster.waitForVoters(0, 3);
  await cluster.stopProcesses("replica-0");
  for (const index of [3, 4]) {
    cluster.replicas.push(allocateAddress());
    cluster.defineReplica(`replica-${index}`, cluster.replicas[index], 0);
    cluster.startProcesses(`replica-${index}`);
    await cluster.waitForVoters(0, index, index + 1);
  }
  return { cluster, client };
}

// Call it in `configureProcesses`. The replicas of `shard` and the history get 1/256 of their default sizes.
export function shrinkLog(cluster, shard) {
  const options = ["--segment-size", 65_536, "--checkpoint-interval", 262_144, "--retained-log-size", 786_432, "--reader-log-size", 8_388_608];
  for (const name of cluster.listReplicaNames(shard)) cluster.commandLines.get(name).push(...options);
  fs.appendFileSync(`${cluster.directory}/cluster.toml`, '[history]\ncheckpoint_interval = "256KiB"\n');
}

// Stops the shard, and removes the older checkpoint that its leader keeps while another shard is fenced, as a change of leaders does.
export async function removeKeptCheckpoints(cluster, shard) {
  const names = cluster.listReplicaNames(shard);
  await cluster.stopProcesses(names.filter((name) => cluster.isRunning(name)), "SIGTERM");
  for (const directory of names.map((name) => `${cluster.directory}/data/${name}`).filter(fs.existsSync)) {
    const files = fs.readdirSync(directory).filter((file) => file.endsWith(".checkpoint")).sort();
    for (const file of files.slice(0, -2)) fs.rmSync(`${directory}/${file}`);
  }
}

export async function growLog(client, kibCount) {
  for (let index = 0; index < kibCount / 8; ++index) await callAction(client, "ping", randomBytes(4000).toString("hex"));
}
