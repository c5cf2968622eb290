// Before its first backup, a restored city only widens an integration's scope. A restore of a later time of the older
// city then removes an action that nobody withdrew. --control omits the widening.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, runCommand, sleep, waitUntil } from "../../harness/index.js";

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
  await waitUntil("the time is restorable", async () => new Date((await runCommand("verify-backup", backupDirectory)).stdout.match(/(?<= to )\S+$/gm)?.at(-1)) > time);
  return time.toISOString();
}

async function restoreCluster(time) {
  await cluster.stopProcesses([...processNames, "backup"].filter((name) => cluster.isRunning(name)));
  fs.rmSync(cluster.directory, { recursive: true });
  await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, "--at", time);
  cluster.startProcesses(processNames);
  await cluster.waitForConsole();
}

const runStaffCommand = (command, name, ...options) => requireCommand("staff", command, name, cluster.directory, ...options);

await runStaffCommand("add", "shop", "--role", "integration", "--actions", "ping");
await startBackup();
const timeBeforeGrant = await awaitRestorableTime();
await awaitRestorableTime(); // A file has the members of a moment after its cut.
await awaitRestorableTime();
await runStaffCommand("scope", "shop", "--actions", "ping,mint");
const timeAfterGrant = await awaitRestorableTime();
await restoreCluster(timeBeforeGrant);
if (!IS_CONTROL) await runStaffCommand("scope", "shop", "--actions", "ping,travel");
await startBackup();
await restoreCluster(timeAfterGrant);
expectEqual("whether the scope has the action mint", /^shop .*mint/m.test(await requireCommand("staff", "members", cluster.directory)), true);
