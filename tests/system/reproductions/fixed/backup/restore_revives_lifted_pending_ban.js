// A 30-day ban and its `unban` are both pending at the restored time, and a 1-hour ban follows. The restore prints that it keeps
// the 1-hour ban, but it replaces the `unban`, so the 30-day ban stays. --control restores a time after their outcomes.
import { awaitRestorableTime, restoreCluster, startContinuousBackup, waitForFullFile } from "../../harness/backup.js";
import { ALLOWLIST_FILES, Cluster, IS_CONTROL, expectEqual, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, files: ALLOWLIST_FILES });
const backupDirectory = startContinuousBackup(cluster);

await cluster.requireApi("allowlist", { account: "ada" });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 100);
await ada.logout();
await waitForFullFile(cluster);
const attemptLogin = () => cluster.startClient("ada").ready.then(() => "accepted", (error) => error.message);
await cluster.stopProcesses("node-1"); // The commands wait in ada's district.
await cluster.callApi("ban", { account: "ada", duration: "30d", reason: "mistake" });
await cluster.callApi("unban", { account: "ada", reason: "wrong account" });
const timeBeforeOutcomes = await awaitRestorableTime(backupDirectory);
cluster.startProcesses("node-1");
await cluster.waitForOperations();
const timeAfterOutcomes = await awaitRestorableTime(backupDirectory);
await cluster.requireApi("ban", { account: "ada", duration: "1h", reason: "spam" });
const refusal = await attemptLogin();
await awaitRestorableTime(backupDirectory);

await restoreCluster(cluster, backupDirectory, "--at", IS_CONTROL ? timeAfterOutcomes : timeBeforeOutcomes);
await cluster.waitForOperations();
expectEqual("the outcome of ada's login in the restored city", await attemptLogin(), refusal);
