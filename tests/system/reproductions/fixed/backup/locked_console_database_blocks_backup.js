// While another program holds an exclusive lock on console.sqlite, a continuous backup writes no file for 30 s at a time.
// --control opens the database without the lock. --history locks the history's database instead.
// Variants: --history
import { spawn } from "node:child_process";
import { once } from "node:events";
import { waitForFullFile } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, hasOption, pollCondition, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = `${cluster.directory}/backups`;
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.5s"]);
cluster.startProcesses("backup");
await waitForFullFile(cluster);
await cluster.stopProcesses("console", "SIGTERM");
const statements = IS_CONTROL ? "SELECT * FROM members" : "PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE";
// It exits at the end of its standard input, and so with this process.
const lockHolder = spawn("python3", ["-uc", "import sqlite3, sys; database = sqlite3.connect(sys.argv[1]); database.executescript(sys.argv[2]); print(); sys.stdin.read()",
  `${cluster.directory}/${hasOption("--history") ? "history/history.sqlite" : "console/console.sqlite"}`, statements]);
await once(lockHolder.stdout, "data");
const laterTime = new Date(Date.now() + 2000);
const isRestorable = async () => new Date((await runCommand("verify-backup", backupDirectory)).stdout.match(/(?<= to )\S+$/gm)?.at(-1)) > laterTime;
expectEqual("whether a later time is restorable within 25 s", await pollCondition(isRestorable, 25_000), true);
