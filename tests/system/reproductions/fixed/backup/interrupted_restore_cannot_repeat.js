// A restore that is interrupted while it writes the replicas leaves erasures.txt in the new directory, and every repetition
// is refused with "exists and is not an empty directory". --control interrupts it before it writes that file.
// Variants: --kill
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, hasOption, requireCommand, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
await cluster.connectClient("ada");
const backupFile = `${cluster.directory}/backups/city.backup`;
await requireCommand("backup", cluster.directory, "-o", backupFile);
await cluster.stopAllProcesses();

const outputDirectory = `${cluster.directory}/restored`;
const commandLine = ["restore", backupFile, outputDirectory, "--shard-count", 8];
cluster.commandLines.set("restore", commandLine);
const triggerFile = `${outputDirectory}/${IS_CONTROL ? ".incomplete" : "data"}`;
let isInterrupted = false;
for (let attemptCount = 0; !isInterrupted && attemptCount < 20; ++attemptCount) {
  fs.rmSync(outputDirectory, { recursive: true, force: true });
  cluster.startProcesses("restore");
  for (const deadline = performance.now() + 20_000; !fs.existsSync(triggerFile) && performance.now() < deadline;);
  await cluster.stopProcesses("restore", hasOption("--kill") ? "SIGKILL" : "SIGINT");
  isInterrupted = cluster.exitCodes.get("restore") !== 0 && !(IS_CONTROL && fs.existsSync(`${outputDirectory}/erasures.txt`));
}
if (!isInterrupted) throw new Error("no attempt has interrupted the restore");
console.log(cluster.readLog("restore").trim().split("\n").at(-1), fs.readdirSync(outputDirectory));
const { exitCode, stderr } = await runCommand(...commandLine);
expectEqual("the outcome of the repeated restore", { exitCode, stderr }, { exitCode: 0, stderr: "" });
