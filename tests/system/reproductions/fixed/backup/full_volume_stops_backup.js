// A continuous backup removes obsolete files only after it has written one, so it never recovers from a full volume.
// A file size limit of 0 stands in for that volume; --control omits it.
import { spawn } from "node:child_process";
import fs from "node:fs";
import { startContinuousBackup } from "../../harness/backup.js";
import { Cluster, EXECUTABLE, IS_CONTROL, expectEqual, requireCommand, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({});
const backupDirectory = startContinuousBackup(cluster);
const listFiles = () => (fs.existsSync(backupDirectory) ? fs.readdirSync(backupDirectory).filter((name) => name.endsWith(".backup")).sort() : []);
for (const runCount of [1, 2]) {
  await waitUntil("a full file is written", () => cluster.readLog("backup").match(/wrote a full backup/g)?.length === runCount);
  await cluster.stopProcesses("backup");
  if (runCount === 1) cluster.startProcesses("backup");
}
const oldFiles = listFiles();
const temporaryFile = `${backupDirectory}/history.temporary`;
fs.writeFileSync(temporaryFile, "of a killed run");
await sleep(1500);

const backup = spawn("sh", ["-c", `ulimit -c 0; ulimit -f ${IS_CONTROL ? "unlimited" : 0}; exec "$@"`, "sh",
  EXECUTABLE, ...cluster.commandLines.get("backup"), "--keep", "1s"], { stdio: "ignore" });
process.prependListener("exit", () => backup.kill("SIGKILL"));
await waitUntil("the backup has tried to write", () => backup.signalCode === "SIGXFSZ" || backup.exitCode !== null || listFiles().at(-1) > oldFiles.at(-1));
expectEqual("whether the first chain remains", listFiles().includes(oldFiles[0]), false);
expectEqual("whether the temporary file remains", fs.existsSync(temporaryFile), false);
await requireCommand("verify-backup", backupDirectory);
