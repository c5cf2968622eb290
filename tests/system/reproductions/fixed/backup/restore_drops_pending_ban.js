// `restore --at` silently drops a later ban that is saved, but whose message is pending at the backup's end.
// --control keeps the district's node, so that the ban has its outcome.
import assert from "node:assert/strict";
import fs from "node:fs";
import { awaitRestorableTime, startContinuousBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, COMMON_SCRIPT, requireCommand, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true,
  files: { "world.toml": `is_allowlist_required = true\n${makeWorldFile()}`, "scripts/common.lua": COMMON_SCRIPT } });
const processNames = [...cluster.commandLines.keys()];
const backupDirectory = startContinuousBackup(cluster);

await cluster.requireApi("allowlist", { account: "ada" });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 100);
await ada.logout();
await waitUntil("the backup has a full file", () => cluster.readLog("backup").includes("wrote a full backup"));
const timeBeforeBan = await awaitRestorableTime(backupDirectory);
if (!IS_CONTROL) await cluster.stopProcesses("node-1");
assert.equal((await cluster.callApi("ban", { account: "ada", reason: "cheating" })).status, IS_CONTROL ? 200 : 202);
await awaitRestorableTime(backupDirectory);

await cluster.stopProcesses([...processNames, "backup"].filter((name) => cluster.isRunning(name)));
fs.rmSync(cluster.directory, { recursive: true });
await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, "--at", timeBeforeBan);
cluster.startProcesses(processNames);
await cluster.waitForConsole();
expectEqual("the outcome of ada's login in the restored city", await cluster.startClient("ada").ready.then(() => "accepted", (error) => error.reason), "banned");
