// After a restore of a backup without the history, each shard's gap ends at the time of the restore instead of the full
// file's. So a transfer that follows every gap can't be returned. --control backs up the history too.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, requireOk, runCommand, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true,
  script: 'nimbara.define_action("pay", function(player, amount, target) nimbara.transfer_money(player, target, amount) end)' });
const processNames = [...cluster.commandLines.keys()];
const backupDirectory = `${cluster.directory}-backups`;
process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true, maxRetries: 20 }));
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.5s", ...(IS_CONTROL ? [] : ["--no-history"])]);

function startBackup() {
  cluster.startProcesses("backup");
  return waitUntil("the backup has a full file", () => cluster.readLog("backup").includes("wrote a full backup"));
}

// Returns the present time once it is restorable.
async function awaitRestorableTime() {
  await sleep(10);
  const time = new Date();
  await waitUntil("the time is restorable", async () => new Date((await runCommand("verify-backup", backupDirectory)).stdout.match(/(?<= to )\S+$/gm)?.at(-1)) > time);
  return time.toISOString();
}

async function restoreCluster(time) {
  await cluster.stopProcesses([...processNames, "backup"].filter((name) => cluster.isRunning(name)));
  fs.rmSync(cluster.directory, { recursive: true });
  await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways, "--at", time);
  cluster.startProcesses(processNames);
  await cluster.waitForConsole();
}

await startBackup();
await awaitRestorableTime();
const [ada, bob] = await cluster.connectClients("ada", "bob");
await requireOk(ada.actions.call("pay", 100, bob.self));
await cluster.waitForHistory(ada);
await Promise.all([ada.logout(), bob.logout()]);
await restoreCluster(await awaitRestorableTime());
const { sequence } = await cluster.waitForEntry("ada", (entry) => entry.name === "transfer.cash");
const { body } = await waitUntil("the console is ready for the return", async () => {
  const response = await cluster.callApi("return", { account: "ada", transfer: sequence, reason: "fraud" });
  return response.status !== 503 && response;
});
expectEqual("the error of the return", body.error, undefined);
