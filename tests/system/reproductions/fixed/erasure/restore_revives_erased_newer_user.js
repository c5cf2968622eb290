// A user registers just after a time, gets an order, and is erased. After a restore to that time, the staff log has the
// order again, with the account's name and the arguments. --control registers the user before that time.
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { countFullFiles, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";

const cluster = await Cluster.start({ hasConsole: true, script: PAYMENT_SCRIPT });
const backupDirectory = defineContinuousBackup(cluster);
// The time and the order must be in one increment, which has 10 s by default. Here the backup's restart ends it.
cluster.commandLines.get("backup").splice(-1, 1, "1h");
await startBackup(cluster);
if (IS_CONTROL) await cluster.connectClient("ada");
await sleep(1000);
const time = new Date().toISOString();
await sleep(100);
if (!IS_CONTROL) await cluster.connectClient("ada");
await cluster.requireApi("invoke", { action: "pay", account: "ada", arguments: { email: "ada@example.org" } });
await sleep(1000);
await cluster.stopProcesses("backup", "SIGTERM");

await cluster.callApi("erase", { account: "ada" });
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
cluster.startProcesses("backup");
await waitUntil("the backup has the erasure list", () => countFullFiles(cluster) === 2);

await restoreCluster(cluster, backupDirectory, "--at", time);
const { operations } = await cluster.requireApi("log");
expectEqual("the arguments with the erased user's data", operations.map((operation) => JSON.stringify(operation.arguments)).filter((text) => text.includes("ada")), []);
