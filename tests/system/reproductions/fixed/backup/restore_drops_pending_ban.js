// `restore --at` silently drops a later ban that is saved, but whose message is pending at the backup's end.
// --control keeps the district's node, so that the ban has its outcome.
import assert from "node:assert/strict";
import { awaitRestorableTime, restoreCluster, startContinuousBackup, waitForFullFile } from "../../harness/backup.js";
import { ALLOWLIST_FILES, Cluster, IS_CONTROL, expectEqual, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, files: ALLOWLIST_FILES });
const backupDirectory = startContinuousBackup(cluster);

await cluster.requireApi("allowlist", { account: "ada" });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 100);
await ada.logout();
await waitForFullFile(cluster);
const timeBeforeBan = await awaitRestorableTime(backupDirectory);
if (!IS_CONTROL) await cluster.stopProcesses("node-1");
assert.equal((await cluster.callApi("ban", { account: "ada", reason: "cheating" })).status, IS_CONTROL ? 200 : 202);
await awaitRestorableTime(backupDirectory);

await restoreCluster(cluster, backupDirectory, "--at", timeBeforeBan);
expectEqual("the outcome of ada's login in the restored city", await cluster.startClient("ada").ready.then(() => "accepted", (error) => error.reason), "banned");
