// A continuous backup beside a cluster's directory, so that it outlives the removal of that directory.
import fs from "node:fs";
import { requireCommand, runCommand, sleep, waitUntil } from "./index.js";

// Defines the process "backup", and returns its output directory.
export function defineContinuousBackup(cluster, ...options) {
  const backupDirectory = `${cluster.directory}-backups`;
  process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true, maxRetries: 20 }));
  cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.5s", ...options]);
  return backupDirectory;
}

// Like defineContinuousBackup, but also starts the process.
export function startContinuousBackup(cluster) {
  const backupDirectory = defineContinuousBackup(cluster);
  cluster.startProcesses("backup");
  return backupDirectory;
}

export const countFullFiles = (cluster) => cluster.readLog("backup").split("wrote a full backup").length - 1;
export const waitForFullFile = (cluster) => waitUntil("the backup has a full file", () => countFullFiles(cluster) > 0);

// Starts the process of defineContinuousBackup, and waits for its first full file.
export function startBackup(cluster) {
  cluster.startProcesses("backup");
  return waitForFullFile(cluster);
}

// Returns the time `delayMs` after the call, once it is restorable.
export async function awaitRestorableTime(backupDirectory, delayMs = 1500) {
  await sleep(delayMs);
  const time = new Date();
  await waitUntil("the time is restorable", async () => new Date((await runCommand("verify-backup", backupDirectory)).stdout.match(/(?<= to )\S+$/gm)?.at(-1)) > time);
  return time.toISOString();
}

// Returns the present time once it is restorable.
export const awaitPresentBackup = (backupDirectory) => awaitRestorableTime(backupDirectory, 10);

// Replaces the cluster's directory by a restore of `source`, and starts every process but the backup.
export async function restoreCluster(cluster, source, ...options) {
  await cluster.stopAllProcesses();
  fs.rmSync(cluster.directory, { recursive: true });
  console.log(await requireCommand("restore", source, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, ...options));
  cluster.startProcesses([...cluster.commandLines.keys()].filter((name) => name !== "backup"));
  await cluster.waitForConsole();
}
