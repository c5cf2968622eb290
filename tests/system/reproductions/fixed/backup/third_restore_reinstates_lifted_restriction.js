// City A bans a player. City B, restored from A, lifts the ban. City C, restored from before the ban, keeps it as a later
// ban. A restore of B, to a time after the lifting, bans the player again. --control restores C from after the ban.
// Variants: --allowlist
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
  await cluster.stopProcesses([...processNames, "backup"]);
  fs.rmSync(cluster.directory, { recursive: true });
  const output = await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, "--at", time);
  console.log(time, output.match(/Kept the later.*/)?.[0] ?? "no later restriction");
  cluster.startProcesses(processNames);
  await cluster.waitForConsole();
  await startBackup();
}

function setAccess(enabled) {
  if (hasOption("--allowlist")) return cluster.requireApi("allowlist", { account: "ada", enabled });
  return cluster.requireApi(enabled ? "unban" : "ban", { account: "ada", reason: "test" });
}

await startBackup();
await cluster.requireApi("allowlist", { account: "ada", enabled: true });
const timeBeforeRestriction = await awaitRestorableTime();
await setAccess(false);
const timeAfterRestriction = await awaitRestorableTime();
await restoreCluster(timeAfterRestriction);
await setAccess(true);
const timeAfterLifting = await awaitRestorableTime();
await restoreCluster(IS_CONTROL ? timeAfterRestriction : timeBeforeRestriction);
await restoreCluster(timeAfterLifting);
expectEqual("the result of the login", await cluster.startClient("ada").ready.then(() => "ok", (error) => error.reason), "ok");
