// A 30-day ban and its `unban` are both pending at the restored time, and a 1-hour ban follows. The restore prints that it keeps
// the 1-hour ban, but it replaces the `unban`, so the 30-day ban stays. --control restores a time after their outcomes.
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
const waitForOutcomes = () => waitUntil("no operation is pending", async () => (await cluster.requireApi("log")).operations.every(({ result }) => result !== "PENDING"));
const attemptLogin = () => cluster.startClient("ada").ready.then(() => "accepted", (error) => error.message);
await cluster.stopProcesses("node-1"); // The commands wait in ada's district.
await cluster.callApi("ban", { account: "ada", duration: "30d", reason: "mistake" });
await cluster.callApi("unban", { account: "ada", reason: "wrong account" });
const timeBeforeOutcomes = await awaitRestorableTime(backupDirectory);
cluster.startProcesses("node-1");
await waitForOutcomes();
const timeAfterOutcomes = await awaitRestorableTime(backupDirectory);
await cluster.requireApi("ban", { account: "ada", duration: "1h", reason: "spam" });
const refusal = await attemptLogin();
await awaitRestorableTime(backupDirectory);

await cluster.stopProcesses([...processNames, "backup"]);
fs.rmSync(cluster.directory, { recursive: true });
console.log(await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways,
  "--at", IS_CONTROL ? timeAfterOutcomes : timeBeforeOutcomes));
cluster.startProcesses(processNames);
await cluster.waitForConsole();
await waitForOutcomes();
expectEqual("the outcome of ada's login in the restored city", await attemptLogin(), refusal);
