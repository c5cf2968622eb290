// A restored city repeats a grant that its cut lacked, and then withdraws it, both during its backup. A restore of the
// older city undoes that withdrawal. --control grants before the restored city's first backup file.
// Variants: --member
import { awaitPresentBackup, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, hasOption, makeWorldFile, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, files: { "world.toml": `is_allowlist_required = true\n${makeWorldFile()}` } });
const backupDirectory = defineContinuousBackup(cluster);

const isMemberVariant = hasOption("--member");
function setAccess(enabled) {
  if (!isMemberVariant) return cluster.requireApi("allowlist", { account: "ada", enabled });
  return requireCommand("staff", enabled ? "add" : "revoke", "ada", cluster.directory, ...(enabled ? ["--role", "moderator"] : []));
}

await startBackup(cluster);
const timeBeforeGrant = await awaitPresentBackup(backupDirectory);
await setAccess(true);
const timeAfterGrant = await awaitPresentBackup(backupDirectory);
await restoreCluster(cluster, backupDirectory, "--at", timeBeforeGrant);
if (IS_CONTROL) await setAccess(true);
await startBackup(cluster);
if (!IS_CONTROL) await setAccess(true);
await awaitPresentBackup(backupDirectory);
await setAccess(false);
await awaitPresentBackup(backupDirectory);
await restoreCluster(cluster, backupDirectory, "--at", timeAfterGrant);
if (isMemberVariant) {
  expectEqual("whether the revoked member is listed", /^ada /m.test(await requireCommand("staff", "members", cluster.directory)), false);
} else {
  expectEqual("whether the removed account can log in", await cluster.startClient("ada").ready.then(() => true, () => false), false);
}
