// A user is erased, registers again under the same account, and is banned. `restore --at` a time before the erasure prints
// that it has kept the ban, but saves it in the erased character, so the banned account logs in.
// --control omits the erasure.
import { awaitPresentBackup, awaitRestorableTime, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = defineContinuousBackup(cluster);
await startBackup(cluster);
const tryLogin = () => cluster.startClient("ada").ready.then(() => "logged in", (error) => error.reason);

await (await cluster.connectClient("ada")).logout();
const time = await awaitPresentBackup(backupDirectory);
if (!IS_CONTROL) await requireCommand("staff", "erase", "ada", cluster.directory);
await cluster.connectClient("ada");
await cluster.requireApi("ban", { account: "ada", reason: "cheating" });
if ((await tryLogin()) !== "banned") throw new Error("the ban does not hold in the original city");
await awaitRestorableTime(backupDirectory);

await restoreCluster(cluster, backupDirectory, "--at", time);
expectEqual("the outcome of the banned account's login after the restore", await tryLogin(), "banned");
