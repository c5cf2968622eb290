// A restored city removes an account from the allowlist, and is then moved with a single backup file. The staff log in the
// continuous backup has the removal, but before its last `restore` entry, so a restore of the oldest city undoes it.
// --control omits the move.
import fs from "node:fs";
import { awaitPresentBackup, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, files: { "world.toml": `is_allowlist_required = true\n${makeWorldFile()}` } });
const backupDirectory = defineContinuousBackup(cluster);

await cluster.requireApi("allowlist", { account: "ada", enabled: true });
await startBackup(cluster);
const time = await awaitPresentBackup(backupDirectory);
await restoreCluster(cluster, backupDirectory, "--at", time);
await cluster.requireApi("allowlist", { account: "ada", enabled: false });
if (!IS_CONTROL) {
  const backupFile = `${cluster.directory}-single.backup`;
  process.on("exit", () => fs.rmSync(backupFile, { force: true }));
  await requireCommand("backup", cluster.directory, "-o", backupFile);
  await restoreCluster(cluster, backupFile);
}
await startBackup(cluster);
await restoreCluster(cluster, backupDirectory, "--at", time);
expectEqual("whether the removed account can log in", await cluster.startClient("ada").ready.then(() => true, () => false), false);
