// A restore keeps the ban of an account that is newer than its time, and the user is then erased in the restored city. A
// second restore to that time registers the account again, with its name and the reason of its ban.
// --control registers the account before the restored time.
import { awaitPresentBackup, awaitRestorableTime, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = defineContinuousBackup(cluster);
await startBackup(cluster);
if (IS_CONTROL) await cluster.connectClient("ada");
const time = await awaitPresentBackup(backupDirectory);
await cluster.connectClient("ada");
await cluster.requireApi("ban", { account: "ada", reason: "Ada Quill of Elm Street cheats" });
await awaitRestorableTime(backupDirectory);

await restoreCluster(cluster, backupDirectory, "--at", time);
await startBackup(cluster);
await requireCommand("staff", "erase", "ada", cluster.directory, "--ends-ban", "true");
await awaitRestorableTime(backupDirectory);

await restoreCluster(cluster, backupDirectory, "--at", time);
const { status, body } = await cluster.callApi("object?object=account:ada");
console.log(body);
expectEqual("the status of a request for the erased account", status, 404);
