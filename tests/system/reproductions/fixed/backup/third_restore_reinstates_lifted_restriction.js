// City A bans a player. City B, restored from A, lifts the ban. City C, restored from before the ban, keeps it as a later
// ban. A restore of B, to a time after the lifting, bans the player again. --control restores C from after the ban.
// Variants: --allowlist
import { awaitPresentBackup, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, hasOption, makeWorldFile } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, files: { "world.toml": `is_allowlist_required = true\n${makeWorldFile()}` } });
const backupDirectory = defineContinuousBackup(cluster);

async function restoreAndBackUp(time) {
  await restoreCluster(cluster, backupDirectory, "--at", time);
  await startBackup(cluster);
}

function setAccess(enabled) {
  if (hasOption("--allowlist")) return cluster.requireApi("allowlist", { account: "ada", enabled });
  return cluster.requireApi(enabled ? "unban" : "ban", { account: "ada", reason: "test" });
}

await startBackup(cluster);
await cluster.requireApi("allowlist", { account: "ada", enabled: true });
const timeBeforeRestriction = await awaitPresentBackup(backupDirectory);
await setAccess(false);
const timeAfterRestriction = await awaitPresentBackup(backupDirectory);
await restoreAndBackUp(timeAfterRestriction);
await setAccess(true);
const timeAfterLifting = await awaitPresentBackup(backupDirectory);
await restoreAndBackUp(IS_CONTROL ? timeAfterRestriction : timeBeforeRestriction);
await restoreAndBackUp(timeAfterLifting);
expectEqual("the result of the login", await cluster.startClient("ada").ready.then(() => "ok", (error) => error.reason), "ok");
