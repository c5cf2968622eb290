// An `unban` that is on its way at the restored time lifts the later ban that `restore --at` prints as kept.
// With --allowlist, a grant on its way undoes the later removal. --control restores a time after its outcome.
// Variants: --allowlist
import assert from "node:assert/strict";
import fs from "node:fs";
import { awaitRestorableTime, startContinuousBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, hasOption, makeWorldFile, COMMON_SCRIPT, requireCommand, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true,
  files: { "world.toml": `is_allowlist_required = true\n${makeWorldFile()}`, "scripts/common.lua": COMMON_SCRIPT } });
const processNames = [...cluster.commandLines.keys()];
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
await waitUntil("the backup has a full file", () => cluster.readLog("backup").includes("wrote a full backup"));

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

await cluster.stopProcesses([...processNames, "backup"]);
fs.rmSync(cluster.directory, { recursive: true });
console.log(await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways,
  "--at", IS_CONTROL ? timeAfterOutcome : timeBeforeOutcome));
cluster.startProcesses(processNames);
await cluster.waitForConsole();
await cluster.fetchStatus(1);
await waitUntil("no operation is pending", async () => (await cluster.requireApi("log")).operations.every(({ result }) => result !== "PENDING"));
expectEqual("the outcome of ada's login in the restored city", await attemptLogin(), refusal);
