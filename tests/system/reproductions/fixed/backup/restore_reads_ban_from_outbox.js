// `restore --at` silently lifts a later ban if, at the backup's end, a higher shard's outbox still has the character's
// older copy. --control lets that shard release the entry.
import assert from "node:assert/strict";
import fs from "node:fs";
import { awaitRestorableTime, startContinuousBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, COMMON_SCRIPT, requireCommand, teleportPlayer, waitUntil } from "../../harness/index.js";

const links = [];
async function configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(1)) links.push(await cluster.addProxies(name, 0));
}
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, configureProcesses,
  files: { "world.toml": `is_allowlist_required = true\n${makeWorldFile()}`, "scripts/common.lua": COMMON_SCRIPT } });
const processNames = [...cluster.commandLines.keys()];
const backupDirectory = startContinuousBackup(cluster);

const attemptLogin = () => cluster.startClient("ada").ready.then(() => "accepted", (error) => error.reason);

await cluster.requireApi("allowlist", { account: "ada" });
const ada = await cluster.connectClient("ada");
await teleportPlayer(ada, 1900, 100);
await waitUntil("the backup has a full file", () => cluster.readLog("backup").includes("wrote a full backup"));
const timeBeforeBan = await awaitRestorableTime(backupDirectory);

// Shard 0 imports ada, but shard 1 gets no acknowledgement.
if (!IS_CONTROL) for (const link of links) for (const address of link.addresses) link.stallDownlink(address);
await teleportPlayer(ada, 100, 100);
await cluster.requireApi("ban", { account: "ada", reason: "cheating" });
const refusal = await attemptLogin();
assert.equal(refusal, "banned");
await awaitRestorableTime(backupDirectory);

await cluster.stopProcesses([...processNames, "backup"]);
fs.rmSync(cluster.directory, { recursive: true });
console.log(await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways,
  "--at", timeBeforeBan));
cluster.startProcesses(processNames);
await cluster.waitForConsole();
await waitUntil("no operation is pending", async () => (await cluster.requireApi("log")).operations.every(({ result }) => result !== "PENDING"));
expectEqual("the outcome of ada's login in the restored city", await attemptLogin(), refusal);
