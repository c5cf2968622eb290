// A forced recovery loses 15 s of records that the console has read. The continuous backup starts again once the shard
// serves, and copies the history that is not moved away yet. `verify-backup` lists its times, but every restore fails.
// --control moves history/ away before the backup starts.
// Variants: --single
import fs from "node:fs";
import { awaitPresentBackup, defineContinuousBackup, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, hasOption, requireCommand, runCommand, sleep, waitUntil } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = defineContinuousBackup(cluster);
await (await cluster.connectClient("ada")).logout();
await forceRecovery(cluster, 0, false, () => sleep(15_000));
await waitUntil("the console has exited", () => !cluster.isRunning("console"));
if (IS_CONTROL) fs.renameSync(`${cluster.directory}/history`, `${cluster.directory}/former-history`);

const source = hasOption("--single") ? `${backupDirectory}/city.backup` : backupDirectory;
if (hasOption("--single")) {
  await requireCommand("backup", cluster.directory, "-o", source);
} else {
  await startBackup(cluster);
  // The new log passes the history's index in this time.
  await sleep(12_000);
  await awaitPresentBackup(backupDirectory);
}
await cluster.stopAllProcesses();
console.log(await requireCommand("verify-backup", source));
const { exitCode, stderr } = await runCommand("restore", source, `${cluster.directory}/restored`);
expectEqual("the outcome of the restore", exitCode === 0 ? "restored" : stderr, "restored");
