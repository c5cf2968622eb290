// history.sqlite is damaged, and the continuous backup then restarts, as after a power loss of its machine. It exits at every
// start instead of continuing without the history, so no later time is restorable. --control does not restart the backup.
import fs from "node:fs";
import { countFullFiles, defineContinuousBackup, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
defineContinuousBackup(cluster, "--full-interval", "2s");
await startBackup(cluster);
await cluster.stopProcesses("console", "SIGTERM");
if (!IS_CONTROL) await cluster.stopProcesses("backup");
for (const suffix of ["-wal", "-shm"]) fs.rmSync(`${cluster.directory}/history/history.sqlite${suffix}`, { force: true });
fs.writeSync(fs.openSync(`${cluster.directory}/history/history.sqlite`, "r+"), Buffer.alloc(4096), 0, 4096, 0);
const fullFileCount = countFullFiles(cluster) + 1; // One more may have begun before the damage.
if (!IS_CONTROL) cluster.startProcesses("backup");
await pollCondition(() => !cluster.isRunning("backup") || countFullFiles(cluster) > fullFileCount, 40_000);
console.log(cluster.readLog("backup").trim().split("\n").at(-1));
expectEqual("whether the backup has written a full file after the damage", countFullFiles(cluster) > fullFileCount, true);
