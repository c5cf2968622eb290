// After a truncated file that no restore needs, `verify-backup` checks no later chain. It omits a changed file there, and
// lists the times that need it as restorable. --control omits the truncation.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const backupDirectory = `${cluster.directory}/backups`;
fs.mkdirSync(backupDirectory);
const listFiles = () => fs.readdirSync(backupDirectory).filter((name) => name.endsWith(".backup")).sort().map((name) => `${backupDirectory}/${name}`);
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.3s"]);
for (let chainIndex = 0; chainIndex < 3; ++chainIndex) {
  const fileCount = listFiles().length;
  cluster.startProcesses("backup");
  await waitUntil("the chain has four files", () => listFiles().length >= fileCount + 4);
  await cluster.stopProcesses("backup", "SIGTERM");
}
if (!IS_CONTROL) fs.truncateSync(listFiles()[0], 100);
const changedFile = listFiles().at(-2);
const bytes = fs.readFileSync(changedFile);
bytes[20] ^= 1; // In the first block.
fs.writeFileSync(changedFile, bytes);

const { stdout, stderr } = await runCommand("verify-backup", backupDirectory);
const latestTime = [...(stdout + stderr).matchAll(/^ {2}\S+ to (\S+)$/gm)].at(-1)?.[1];
const restoreExitCode = latestTime ? (await runCommand("restore", backupDirectory, `${cluster.directory}/restored`, "--at", latestTime)).exitCode : 0;
expectEqual("the outcome of the verification and of a restore to its latest time",
  { namesChangedFile: (stdout + stderr).includes(changedFile), restoreExitCode }, { namesChangedFile: true, restoreExitCode: 0 });
