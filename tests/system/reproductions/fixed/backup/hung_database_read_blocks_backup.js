// While reads of the history's database hang, a continuous backup writes no file. --control omits the stall.
import { defineContinuousBackup, startBackup } from "../../harness/backup.js";
import { hasStalledCall, prepareReadStalls, startStall } from "../../harness/disk_faults.js";
import { Cluster, IS_CONTROL, expectEqual, pollCondition, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = defineContinuousBackup(cluster);
prepareReadStalls(cluster, ["backup"], "history/");
await startBackup(cluster);
if (!IS_CONTROL) {
  startStall(cluster, "backup");
  await waitUntil("a read has stalled", () => hasStalledCall(cluster, "backup"));
}
const laterTime = new Date(Date.now() + 1000);
const isRestorable = async () => new Date((await runCommand("verify-backup", backupDirectory)).stdout.match(/(?<= to )\S+$/gm)?.at(-1)) > laterTime;
expectEqual("whether a later time is restorable within 15 s", await pollCondition(isRestorable, 15_000), true);
