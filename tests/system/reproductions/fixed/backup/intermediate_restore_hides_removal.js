// A restored city removes an account from the allowlist, and is then moved with a single backup file. The staff log in the
// continuous backup has the removal, but before its last `restore` entry, so a restore of the oldest city undoes it.
// --control omits the move.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, requireCommand, runCommand, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, files: { "world.toml": `is_allowlist_required = true\n${makeWorldFile()}` } });
const processNames = [...cluster.commandLines.keys()];
const backupDirectory = `${cluster.directory}-backups`;
process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true, maxRetries: 20 }));
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.5s"]);

function startBackup() {
  cluster.startProcesses("backup");
  return waitUntil("the backup has a full file", () => cluster.readLog("backup").includes("wrote a full backup"));
}

// Returns the present time once it is restorable.
async function awaitRestorableTime() {
  await sleep(10);
  const time = new Date();
  await waitUntil("the time is restorable", async () => new Date((await runCommand("verify-backup", backupDirectory)).stdout.match(/(?<= to )\S+$/gm)?.at(-1)) > time);
  return time.toISOString();
}

async function restoreCluster(source, ...options) {
  await cluster.stopProcesses([...processNames, "backup"].filter((name) => cluster.isRunning(name)));
  fs.rmSync(cluster.directory, { recursive: true });
  await requireCommand("restore", source, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, ...options);
  cluster.startProcesses(processNames);
  await cluster.waitForConsole();
}

await cluster.requireApi("allowlist", { account: "ada", enabled: true });
await startBackup();
const time = await awaitRestorableTime();
await restoreCluster(backupDirectory, "--at", time);
await cluster.requireApi("allowlist", { account: "ada", enabled: false });
if (!IS_CONTROL) {
  const backupFile = `${cluster.directory}-single.backup`;
  process.on("exit", () => fs.rmSync(backupFile, { force: true }));
  await requireCommand("backup", cluster.directory, "-o", backupFile);
  await restoreCluster(backupFile);
}
await startBackup();
await restoreCluster(backupDirectory, "--at", time);
expectEqual("whether the removed account can log in", await cluster.startClient("ada").ready.then(() => true, () => false), false);
