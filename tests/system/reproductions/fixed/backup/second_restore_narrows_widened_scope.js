// Before its first backup, a restored city only widens an integration's scope. A restore of a later time of the older
// city then removes an action that nobody withdrew. --control omits the widening.
import { awaitPresentBackup, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = defineContinuousBackup(cluster);

const runStaffCommand = (command, name, ...options) => requireCommand("staff", command, name, cluster.directory, ...options);

await runStaffCommand("add", "shop", "--role", "integration", "--actions", "ping");
await startBackup(cluster);
const timeBeforeGrant = await awaitPresentBackup(backupDirectory);
await awaitPresentBackup(backupDirectory); // A file has the members of a moment after its cut.
await awaitPresentBackup(backupDirectory);
await runStaffCommand("scope", "shop", "--actions", "ping,mint");
const timeAfterGrant = await awaitPresentBackup(backupDirectory);
await restoreCluster(cluster, backupDirectory, "--at", timeBeforeGrant);
if (!IS_CONTROL) await runStaffCommand("scope", "shop", "--actions", "ping,travel");
await startBackup(cluster);
await restoreCluster(cluster, backupDirectory, "--at", timeAfterGrant);
expectEqual("whether the scope has the action mint", /^shop .*mint/m.test(await requireCommand("staff", "members", cluster.directory)), true);
