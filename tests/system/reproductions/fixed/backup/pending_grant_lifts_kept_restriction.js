// An `unban` that is on its way at the restored time lifts the later ban that `restore --at` prints as kept.
// With --allowlist, a grant on its way undoes the later removal. --control restores a time after its outcome.
// Variants: --allowlist
import assert from "node:assert/strict";
import { awaitRestorableTime, restoreCluster, startContinuousBackup, waitForFullFile } from "../../harness/backup.js";
import { ALLOWLIST_FILES, Cluster, IS_CONTROL, expectEqual, hasOption, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, files: ALLOWLIST_FILES });
const backupDirectory = startContinuousBackup(cluster);

function setAccess(enabled) {
  if (hasOption("--allowlist")) return cluster.requireApi("allowlist", { account: "ada", enabled });
  return cluster.requireApi(enabled ? "unban" : "ban", { account: "ada", reason: "cheating" });
}
const attemptLogin = () => cluster.startClient("ada").ready.then(() => "accepted", (error) => error.reason);

await cluster.requireApi("allowlist", { account: "ada" });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 100);
await ada.logout();
await (hasOption("--allowlist") ? setAccess(false) : cluster.requireApi("ban", { account: "ada", duration: "1d", reason: "spam" }));
await waitForFullFile(cluster);

await cluster.stopProcesses("node-1"); // The command waits in ada's district.
const grant = setAccess(true);
const timeBeforeOutcome = await awaitRestorableTime(backupDirectory);
cluster.startProcesses("node-1");
await grant;
const timeAfterOutcome = await awaitRestorableTime(backupDirectory);
await setAccess(false);
const refusal = await attemptLogin();
assert.notEqual(refusal, "accepted");
await awaitRestorableTime(backupDirectory);

await restoreCluster(cluster, backupDirectory, "--at", IS_CONTROL ? timeAfterOutcome : timeBeforeOutcome);
await cluster.fetchStatus(1);
await cluster.waitForOperations();
expectEqual("the outcome of ada's login in the restored city", await attemptLogin(), refusal);
