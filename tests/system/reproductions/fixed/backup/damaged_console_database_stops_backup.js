// A damaged console.sqlite ends a continuous backup, so the world's later records are in no backup.
// --control damages history.sqlite instead, which the backup survives.
import fs from "node:fs";
import { waitForFullFile } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, pollCondition, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = `${cluster.directory}/backups`;
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.5s"]);
cluster.startProcesses("backup");
await waitForFullFile(cluster);
await cluster.stopProcesses("console", "SIGTERM");
const databaseFile = `${cluster.directory}/${IS_CONTROL ? "history/history" : "console/console"}.sqlite`;
for (const suffix of ["-wal", "-shm"]) fs.rmSync(databaseFile + suffix, { force: true });
fs.writeFileSync(databaseFile, Buffer.alloc(4096), { flag: "r+" });
const laterTime = new Date(Date.now() + 2000);
const isRestorable = async () => new Date((await runCommand("verify-backup", backupDirectory)).stdout.match(/(?<= to )\S+$/gm)?.at(-1)) > laterTime;
const hasLaterTime = await pollCondition(isRestorable, 15_000);
expectEqual(`whether a later time is restorable (${cluster.readLog("backup").trim().split("\n").at(-1)})`, hasLaterTime, true);
