// A continuous backup beside a cluster's directory, so that it outlives the removal of that directory.
import fs from "node:fs";
import { runCommand, sleep, waitUntil } from "./index.js";

// Starts the process "backup", and returns its output directory.
export function startContinuousBackup(cluster) {
  const backupDirectory = `${cluster.directory}-backups`;
  process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true, maxRetries: 20 }));
  cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.5s"]);
  cluster.startProcesses("backup");
  return backupDirectory;
}

// Returns a time after the call, once it is restorable.
export async function awaitRestorableTime(backupDirectory) {
  await sleep(1500);
  const time = new Date();
  await waitUntil("the time is restorable", async () => new Date((await runCommand("verify-backup", backupDirectory)).stdout.match(/(?<= to )\S+$/gm)?.at(-1)) > time);
  return time.toISOString();
}
