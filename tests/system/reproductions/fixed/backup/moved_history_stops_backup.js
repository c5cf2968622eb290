// Moving history/ away ended a continuous backup whose next full file was waiting for the stopped console.
// --control does not move the directory.
import fs from "node:fs";
import { countFullFiles } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = `${cluster.directory}/backups`;
const isCopyingHistory = () => fs.readdirSync(backupDirectory).some((name) => name.includes("history"));

// With the console stopped, each copy of the history polls the database for 10 s.
await cluster.stopProcesses("console", "SIGTERM");
await cluster.connectClient("ada");
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "1s", "--full-interval", "3s"]);
cluster.startProcesses("backup");
await waitUntil("the backup has a full file", () => countFullFiles(cluster) > 0);
await waitUntil("the next copy of the history starts", isCopyingHistory);
if (!IS_CONTROL) fs.renameSync(`${cluster.directory}/history`, `${cluster.directory}/former-history`);
const fullFileCount = countFullFiles(cluster);
await waitUntil("the backup exits or writes another full file", () => !cluster.isRunning("backup") || countFullFiles(cluster) > fullFileCount);
expectEqual("whether the backup is running", cluster.isRunning("backup"), true);
await cluster.stopProcesses("backup", "SIGTERM");
expectEqual("the exit code of verify-backup", (await runCommand("verify-backup", backupDirectory)).exitCode, 0);
