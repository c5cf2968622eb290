// An `unban` that is on its way at the restored time lifts the later ban that `restore --at` prints as kept.
// With --allowlist, a grant on its way undoes the later removal. --control restores a time after its outcome.
// Variants: --allowlist
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, hasOption, makeWorldFile, COMMON_SCRIPT, requireCommand, runCommand, sleep, teleportPlayer, waitUntil } from "../harness/index.js";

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
const timeBeforeOutcome = await awaitRestorableTime();
cluster.startProcesses("node-1");
await grant;
const timeAfterOutcome = await awaitRestorableTime();
await setAccess(false);
const refusal = await attemptLogin();
assert.notEqual(refusal, "accepted");
await awaitRestorableTime();

await cluster.stopProcesses([...processNames, "backup"]);
fs.rmSync(cluster.directory, { recursive: true });
console.log(await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways,
  "--at", IS_CONTROL ? timeAfterOutcome : timeBeforeOutcome));
cluster.startProcesses(processNames);
await cluster.waitForConsole();
await cluster.fetchStatus(1);
await waitUntil("no operation is pending", async () => (await cluster.requireApi("log")).operations.every(({ result }) => result !== "PENDING"));
expectEqual("the outcome of ada's login in the restored city", await attemptLogin(), refusal);
