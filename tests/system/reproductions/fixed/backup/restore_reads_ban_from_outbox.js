// `restore --at` silently lifts a later ban if, at the backup's end, a higher shard's outbox still has the character's
// older copy. --control lets that shard release the entry.
import assert from "node:assert/strict";
import { awaitRestorableTime, restoreCluster, startContinuousBackup, waitForFullFile } from "../../harness/backup.js";
import { ALLOWLIST_FILES, Cluster, IS_CONTROL, expectEqual, teleportPlayer } from "../../harness/index.js";

const links = [];
async function configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(1)) links.push(await cluster.addProxies(name, 0));
}
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, configureProcesses, files: ALLOWLIST_FILES });
const backupDirectory = startContinuousBackup(cluster);

const attemptLogin = () => cluster.startClient("ada").ready.then(() => "accepted", (error) => error.reason);

await cluster.requireApi("allowlist", { account: "ada" });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 100);
await waitForFullFile(cluster);
const timeBeforeBan = await awaitRestorableTime(backupDirectory);

// Shard 0 imports ada, but shard 1 gets no acknowledgement.
if (!IS_CONTROL) for (const link of links) for (const address of link.addresses) link.stallDownlink(address);
await teleportPlayer(ada, 100, 100);
await cluster.requireApi("ban", { account: "ada", reason: "cheating" });
const refusal = await attemptLogin();
assert.equal(refusal, "banned");
await awaitRestorableTime(backupDirectory);

await restoreCluster(cluster, backupDirectory, "--at", timeBeforeBan);
await cluster.waitForOperations();
expectEqual("the outcome of ada's login in the restored city", await attemptLogin(), refusal);
