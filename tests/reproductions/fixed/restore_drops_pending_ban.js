// `restore --at` silently drops a later ban that is saved, but whose message is pending at the backup's end.
// --control keeps the district's node, so that the ban has its outcome.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, COMMON_SCRIPT, requireCommand, runCommand, sleep, teleportPlayer, waitUntil } from "../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true,
  files: { "world.toml": `is_allowlist_required = true\n${makeWorldFile()}`, "scripts/common.lua": COMMON_SCRIPT } });
const processNames = [...cluster.commandLines.keys()];
const backupDirectory = `${cluster.directory}-backups`;
process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true, maxRetries: 20 }));
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.5s"]);
cluster.startProcesses("backup");

// Returns the present time once it is restorable.
async function awaitRestorableTime() {
  await sleep(1500);
  const time = new Date();
  await waitUntil("the time is restorable", async () => new Date((await runCommand("verify-backup", backupDirectory)).stdout.match(/(?<= to )\S+$/gm)?.at(-1)) > time);
  return time.toISOString();
}

await cluster.requireApi("allowlist", { account: "ada" });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 100);
await ada.logout();
await waitUntil("the backup has a full file", () => cluster.readLog("backup").includes("wrote a full backup"));
const timeBeforeBan = await awaitRestorableTime();
if (!IS_CONTROL) await cluster.stopProcesses("node-1");
assert.equal((await cluster.callApi("ban", { account: "ada", reason: "cheating" })).status, IS_CONTROL ? 200 : 202);
await awaitRestorableTime();

await cluster.stopProcesses([...processNames, "backup"].filter((name) => cluster.isRunning(name)));
fs.rmSync(cluster.directory, { recursive: true });
await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, "--at", timeBeforeBan);
cluster.startProcesses(processNames);
await cluster.waitForConsole();
expectEqual("the outcome of ada's login in the restored city", await cluster.startClient("ada").ready.then(() => "accepted", (error) => error.reason), "banned");
