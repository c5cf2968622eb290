// A script bans a player whose node is down, and later lifts the ban. A first restore goes to a time when the ban was pending, and that city
// is backed up. A second restore, to a time after the ban was lifted, bans the player again. --control omits the backup of the first restored city.
import { awaitPresentBackup, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: `
nimbara.define_action("ban_ada", function() nimbara.ban_user(nimbara.find_by_key("account:ada"), "mistake") end)
nimbara.define_action("unban_ada", function() nimbara.unban_user(nimbara.find_by_key("account:ada"), "appeal") end)` });
const backupDirectory = defineContinuousBackup(cluster);
function tryLogin() {
  const client = cluster.startClient("ada");
  return client.ready.then(() => client.logout().then(() => "ok"), (error) => error.reason);
}
const waitForLoginResult = (expected) => waitUntil(`a login gets ${expected}`, async () => (await tryLogin()) === expected);

const [ada, moderator] = await cluster.connectClients("ada", "moderator");
await teleportPlayer(ada, 1800, 1800);
await sleep(500);
await ada.logout();
await startBackup(cluster);
await cluster.stopProcesses("node-1");
await callAction(moderator, "ban_ada");
const pendingTime = await awaitPresentBackup(backupDirectory);
cluster.startProcesses("node-1");
await waitForLoginResult("banned");
await callAction(moderator, "unban_ada");
await waitForLoginResult("ok");
const unbannedTime = await awaitPresentBackup(backupDirectory);
await restoreCluster(cluster, backupDirectory, "--at", pendingTime);
await waitForLoginResult("banned");
if (!IS_CONTROL) await startBackup(cluster);
await restoreCluster(cluster, backupDirectory, "--at", unbannedTime);
expectEqual("the result of the login", await tryLogin(), "ok");
