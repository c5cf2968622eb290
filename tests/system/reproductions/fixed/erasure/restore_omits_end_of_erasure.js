// An erasure has status 202 because its district has no node. A restore completes it, but the staff log never gets the
// entry `erased`, for which the caller waits. --control starts the node instead of restoring.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, expectEqual, pollCondition, teleportPlayer, waitUntil } from "../../harness/index.js";
import { awaitPresentBackup, restoreCluster, startContinuousBackup, waitForFullFile } from "../../harness/backup.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const backupDirectory = startContinuousBackup(cluster);
await waitForFullFile(cluster);
await teleportPlayer(await cluster.connectClient("ada"), 1900, 50);
await cluster.waitUntilConsoleShowsShard("ada", 1);
await cluster.stopProcesses("node-1");
assert.equal((await cluster.callApi("erase", { account: "ada" })).status, 202);
await awaitPresentBackup(backupDirectory);

IS_CONTROL ? cluster.startProcesses("node-1") : await restoreCluster(cluster, backupDirectory);
await waitUntil("the account is gone", async () => (await cluster.callApi("object?object=ada")).status === 404);
const hasEntry = async () => (await cluster.requireApi("log?command=erased")).operations.length > 0;
expectEqual("whether the staff log has `erased`", await pollCondition(hasEntry, 20_000), true);
