// A first restore goes to a time when a ban was in force, and that city is backed up. A second restore, to a time after
// the ban was lifted, bans the player again. --control omits the backup of the first restored city.
// With --shorter-ban, that city also issues a ban that expires before the second restore.
// Variants: --shorter-ban
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, hasOption, requireCommand, runCommand, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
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
  await waitUntil("the time is restorable", async () => new Date((await runCommand("verify-backup", backupDirectory)).stdout.match(/ to (\S+)$/m)?.[1]) > time);
  return time.toISOString();
}

async function restoreCluster(time) {
  await cluster.stopProcesses([...processNames, "backup"].filter((name) => cluster.isRunning(name)));
  fs.rmSync(cluster.directory, { recursive: true });
  await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, "--at", time);
  cluster.startProcesses(processNames);
  await cluster.waitForConsole();
}

await (await cluster.connectClient("ada")).logout();
await startBackup();
await cluster.requireApi("ban", { account: "ada", reason: "mistake" });
const bannedTime = await awaitRestorableTime();
await cluster.requireApi("unban", { account: "ada", reason: "appeal" });
const unbannedTime = await awaitRestorableTime();
await restoreCluster(bannedTime);
if (hasOption("--shorter-ban")) {
  await cluster.requireApi("ban", { account: "ada", reason: "spam", duration: "1s" });
  await sleep(1000);
}
if (!IS_CONTROL) await startBackup();
await restoreCluster(unbannedTime);
expectEqual("the result of the login", await cluster.startClient("ada").ready.then(() => "ok", (error) => error.reason), "ok");
