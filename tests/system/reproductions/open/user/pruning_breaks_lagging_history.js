// The console is stopped for longer than --keep, so each full file has a history that ends before the file's start.
// Pruning removes the files that the last copy of the history needs, and a restore of the latest time has a gap.
// --control keeps every file.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, waitUntil } from "../../harness/index.js";
import { awaitPresentBackup, countFullFiles, defineContinuousBackup, startBackup } from "../../harness/backup.js";

const cluster = await Cluster.start({ hasConsole: true, script: 'nimbara.define_action("earn", function(player) nimbara.mint_money(player, 777) end)' });
const backupDirectory = defineContinuousBackup(cluster, "--full-interval", "1s", "--keep", IS_CONTROL ? "1h" : "2s");
const ada = await cluster.connectClient("ada");
await startBackup(cluster);
await cluster.stopProcesses("console", "SIGTERM");
await callAction(ada, "earn");
const fullFileCount = countFullFiles(cluster);
await waitUntil("the backup has three further full files", () => countFullFiles(cluster) >= fullFileCount + 3, 100_000);
await awaitPresentBackup(backupDirectory);
await cluster.stopAllProcesses();

const restoredDirectory = `${cluster.directory}/restored`;
const output = await requireCommand("restore", backupDirectory, restoredDirectory);
console.log(output);
const history = await requireCommand("history", "ada", restoredDirectory);
expectEqual("the restored history", { hasTransfer: history.includes("777 cash"), hasGap: output.includes("history is incomplete") }, { hasTransfer: true, hasGap: false });
