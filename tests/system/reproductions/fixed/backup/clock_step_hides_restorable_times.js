// The leaders' wall clock is set back by 1 h shortly before the city stops. `restore --at` then refuses an earlier time
// that the backup has, and that verify-backup had listed. With --ahead the clock is 1 h ahead only while the backup
// writes its first full file, as after a boot, and a later time is refused. --control omits the step.
// Variants: --ahead
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, runCommand, sleep } from "../../harness/index.js";
import { awaitPresentBackup, defineContinuousBackup, startBackup } from "../../harness/backup.js";
import { preloadClockLibrary, setClockOffset } from "../../harness/wall_clock.js";
import { requireClockLibrary } from "../../harness/clock_library.js";

requireClockLibrary();
const stepMs = IS_CONTROL ? 0 : 3_600_000;
let backupDirectory;
const cluster = await Cluster.start({
  configureProcesses(city) {
    backupDirectory = defineContinuousBackup(city);
    preloadClockLibrary(city);
    city.backupCommandLine = city.commandLines.get("backup");
    city.commandLines.delete("backup");
  },
});
cluster.commandLines.set("backup", cluster.backupCommandLine);
const ada = await cluster.connectClient("ada");

if (hasOption("--ahead")) setClockOffset(cluster, stepMs);
await startBackup(cluster);
setClockOffset(cluster, 0);
await sleep(2000);
await callAction(ada, "ping");
const time = hasOption("--ahead") ? new Date().toISOString() : await awaitPresentBackup(backupDirectory);
await sleep(2000);
if (!hasOption("--ahead")) setClockOffset(cluster, -stepMs);
await sleep(2000);
await cluster.stopProcesses("backup", "SIGTERM");
await cluster.stopAllProcesses();

console.log((await runCommand("verify-backup", backupDirectory)).stdout);
const { exitCode, stderr } = await runCommand("restore", backupDirectory, `${cluster.directory}/restored`, "--at", time);
console.log(stderr);
expectEqual(`the exit code of a restore to ${time}`, exitCode, 0);
