// The console stalls for about 15 s while a continuous backup writes a full file. A later restore has a history gap, which
// refuses every earlier return, although the city's history has no gap and the backup's earlier files have every record.
// --control omits the stall.
import assert from "node:assert/strict";
import fs from "node:fs";
import { awaitRestorableTime } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, requireOk, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const processNames = [...cluster.commandLines.keys()];
const [ada, thief] = await cluster.connectClients("ada", "thief");
await requireOk(ada.actions.remotePay(thief.self.id, 100));
const { sequence } = await cluster.waitForEntry("ada", ({ name }) => name === "transfer.deliver");

const backupDirectory = `${cluster.directory}-backups`;
process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true, maxRetries: 20 }));
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.5s", "--full-interval", "15s"]);
cluster.startProcesses("backup");
const waitForFullFiles = (count) => waitUntil(`the backup has ${count} full files`, () => cluster.readLog("backup").match(/wrote a full backup/g)?.length >= count);
await waitForFullFiles(1);
await sleep(11_000);
if (!IS_CONTROL) cluster.sendSignal("console", "SIGSTOP");
await waitForFullFiles(2);
cluster.sendSignal("console", "SIGCONT");
await cluster.waitForHistory(ada);
assert.deepEqual((await cluster.requireApi("history?object=ada")).gaps, []);
await awaitRestorableTime(backupDirectory);

await cluster.stopProcesses([...processNames, "backup"]);
fs.rmSync(cluster.directory, { recursive: true });
await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways);
cluster.startProcesses(processNames);
await cluster.waitForConsole();
const { body } = await waitUntil("the return has a status other than 503", async () => {
  const response = await cluster.callApi("return", { account: "ada", transfer: sequence, reason: "theft" });
  return response.status !== 503 && response;
});
expectEqual("the result of the return in the restored city", body.result ?? body.error, "OK");
