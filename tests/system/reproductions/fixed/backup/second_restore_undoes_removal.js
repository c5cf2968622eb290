// A restored city repeats a grant that its cut lacked, and then withdraws it, both during its backup. A restore of the
// older city undoes that withdrawal. --control grants before the restored city's first backup file.
// Variants: --member
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, hasOption, makeWorldFile, requireCommand, runCommand, sleep, waitUntil } from "../../harness/index.js";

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

async function restoreCluster(time) {
  await cluster.stopProcesses([...processNames, "backup"].filter((name) => cluster.isRunning(name)));
  fs.rmSync(cluster.directory, { recursive: true });
  await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, "--at", time);
  cluster.startProcesses(processNames);
  await cluster.waitForConsole();
}

const isMemberVariant = hasOption("--member");
function setAccess(enabled) {
  if (!isMemberVariant) return cluster.requireApi("allowlist", { account: "ada", enabled });
  return requireCommand("staff", enabled ? "add" : "revoke", "ada", cluster.directory, ...(enabled ? ["--role", "moderator"] : []));
}

await startBackup();
const timeBeforeGrant = await awaitRestorableTime();
await setAccess(true);
const timeAfterGrant = await awaitRestorableTime();
await restoreCluster(timeBeforeGrant);
if (IS_CONTROL) await setAccess(true);
await startBackup();
if (!IS_CONTROL) await setAccess(true);
await awaitRestorableTime();
await setAccess(false);
await awaitRestorableTime();
await restoreCluster(timeAfterGrant);
if (isMemberVariant) {
  expectEqual("whether the revoked member is listed", /^ada /m.test(await requireCommand("staff", "members", cluster.directory)), false);
} else {
  expectEqual("whether the removed account can log in", await cluster.startClient("ada").ready.then(() => true, () => false), false);
}
