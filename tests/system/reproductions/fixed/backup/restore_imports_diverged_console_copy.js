// console/ is lost, and the operator reinstates an older copy, which then gets further operations. A restore to a time of
// the absence prefers that diverged copy to the complete earlier one, so an idempotency key applies twice.
// --control omits the further operations.
// Takes about 60 s.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, runCommand, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const processNames = [...cluster.commandLines.keys()];
await cluster.connectClient("ada");
const mintMoney = () => waitUntil("the mint has status 200", async () =>
  (await cluster.callApi("mint", { account: "ada", amount: 100, reason: "Order 1" }, { "Idempotency-Key": "order-1" })).status === 200);
const [backupDirectory, consoleDirectory] = [`${cluster.directory}-backups`, `${cluster.directory}/console`];
process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true, maxRetries: 20 }));
await cluster.stopProcesses("console", "SIGTERM");
fs.cpSync(consoleDirectory, `${consoleDirectory}-copy`, { recursive: true });
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.5s", "--full-interval", "2s"]);
cluster.startProcesses(["console", "backup"]);
await cluster.waitForConsole();
async function waitForFullFiles() {
  const countFullFiles = () => cluster.readLog("backup").split("wrote a full backup").length;
  const expectedCount = countFullFiles() + 2;
  await waitUntil("the backup has 2 more full files", () => countFullFiles() >= expectedCount);
}
await mintMoney();
await waitForFullFiles();
await cluster.stopProcesses("console");
fs.rmSync(consoleDirectory, { recursive: true });
await sleep(2000);
const restoreTime = new Date().toISOString();
await waitForFullFiles();
fs.renameSync(`${consoleDirectory}-copy`, consoleDirectory);
cluster.startProcesses("console");
await cluster.waitForConsole();
await waitForFullFiles();
for (let index = 0; index < (IS_CONTROL ? 0 : 3); ++index) await cluster.callApi("revive", { account: "ada" });
await waitForFullFiles();
await cluster.stopProcesses("backup", "SIGTERM");
await cluster.stopProcesses(processNames);
fs.rmSync(cluster.directory, { recursive: true });
const restore = await runCommand("restore", backupDirectory, cluster.directory, "--at", restoreTime, "--replicas", cluster.replicas, "--gateways", cluster.gateways);
if (restore.exitCode !== 0) throw new Error(`restore exited with ${restore.exitCode}`);
cluster.startProcesses(processNames);
await cluster.waitForConsole();
await mintMoney();
const ada = await cluster.connectClient("ada");
expectEqual("the balance after a repeated idempotency key", (await waitUntil("ada has its private state", () => ada.privateState)).balance, 600);
