// After a transient error in its copy of the history, a continuous backup made no other copy before --full-interval.
// --control omits the error.
import fs from "node:fs";
import { countFullFiles } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = `${cluster.directory}/backups`;
const countFiles = () => fs.readdirSync(backupDirectory).length;
await cluster.stopProcesses("console", "SIGTERM");
await cluster.connectClient("ada");
fs.renameSync(`${cluster.directory}/history`, `${cluster.directory}/former-history`);
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.3s"]);
cluster.startProcesses("backup");
await waitUntil("the backup has a full file", () => countFullFiles(cluster) > 0);

// A new database starts a full file, whose copy waits up to 10 s for the stopped console.
fs.renameSync(`${cluster.directory}/former-history`, `${cluster.directory}/history`);
const temporaryFile = await waitUntil("the copy starts", () => fs.readdirSync(backupDirectory).find((name) => name.includes("history")));
const initialFileCount = countFiles();
await waitUntil("the backup continues during the copy", () => countFiles() > initialFileCount);
if (!IS_CONTROL) {
  fs.rmSync(`${backupDirectory}/${temporaryFile}`);
  fs.mkdirSync(`${backupDirectory}/${temporaryFile}`);
}
cluster.startProcesses("console");
await waitUntil("the backup has a second full file", () => countFullFiles(cluster) > 1);

const countHistoryCopies = () => countFullFiles(cluster) - cluster.readLog("backup").split("the next full file has no history").length;
const fileCount = countFiles();
await waitUntil("the backup has a copy or 20 more increments", () => countHistoryCopies() > 0 ||
  (countFiles() > fileCount + 20 && !fs.readdirSync(backupDirectory).some((name) => name.includes("full"))));
await cluster.stopProcesses("backup", "SIGTERM");
expectEqual("whether a full file has the history", countHistoryCopies() > 0, true);
