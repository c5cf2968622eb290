// A first restore goes to a time when a ban was in force, and that city is backed up. A second restore, to a time after
// the ban was lifted, bans the player again. --control omits the backup of the first restored city.
// With --shorter-ban, that city also issues a ban that expires before the second restore.
// Variants: --shorter-ban
import { awaitPresentBackup, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, hasOption, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = defineContinuousBackup(cluster);

await (await cluster.connectClient("ada")).logout();
await startBackup(cluster);
await cluster.requireApi("ban", { account: "ada", reason: "mistake" });
const bannedTime = await awaitPresentBackup(backupDirectory);
await cluster.requireApi("unban", { account: "ada", reason: "appeal" });
const unbannedTime = await awaitPresentBackup(backupDirectory);
await restoreCluster(cluster, backupDirectory, "--at", bannedTime);
if (hasOption("--shorter-ban")) {
  await cluster.requireApi("ban", { account: "ada", reason: "spam", duration: "1s" });
  await sleep(1000);
}
if (!IS_CONTROL) await startBackup(cluster);
await restoreCluster(cluster, backupDirectory, "--at", unbannedTime);
expectEqual("the result of the login", await cluster.startClient("ada").ready.then(() => "ok", (error) => error.reason), "ok");
