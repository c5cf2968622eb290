// One old increment of a continuous backup can't be opened, as after a run by another user. The backup then exits at
// each start, and no time can be restored. --control truncates that file instead.
import { spawn, spawnSync } from "node:child_process";
import fs from "node:fs";
import { Cluster, EXECUTABLE, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";
import { awaitPresentBackup, countFullFiles, startContinuousBackup, waitForFullFile } from "../../harness/backup.js";

const cluster = await Cluster.start();
const backupDirectory = startContinuousBackup(cluster);
await waitForFullFile(cluster);
await awaitPresentBackup(backupDirectory);
await cluster.stopProcesses("backup", "SIGTERM");
cluster.startProcesses("backup");
await waitUntil("the backup has a second chain", () => countFullFiles(cluster) === 2);
await cluster.stopProcesses("backup", "SIGTERM");

const oldIncrement = `${backupDirectory}/${"2".padStart(20, "0")}.backup`;
IS_CONTROL ? fs.truncateSync(oldIncrement, 20) : fs.chmodSync(oldIncrement, 0);
// Root needs to drop the capabilities that ignore a file's mode.
const [program, ...prefix] = [...(process.getuid() === 0 ? ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] : []), EXECUTABLE];

const restore = spawnSync(program, [...prefix, "restore", backupDirectory, `${cluster.directory}/restored`], { encoding: "utf8" });
const backup = spawn(program, [...prefix, ...cluster.commandLines.get("backup")]);
process.on("exit", () => backup.kill("SIGKILL"));
let backupLog = "";
backup.stderr.on("data", (text) => (backupLog += text));
await waitUntil("the backup writes or exits", () => backupLog.includes("wrote a full backup") || backup.exitCode !== null);
console.log(restore.stderr, backupLog);
expectEqual("the outcome", { restoreExitCode: restore.status, isBackupRunning: backup.exitCode === null }, { restoreExitCode: 0, isBackupRunning: true });
