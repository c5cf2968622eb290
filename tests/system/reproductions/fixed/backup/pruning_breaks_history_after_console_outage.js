// The console is down during one full file, and then catches up without a gap. Once --keep has removed the chain
// before that file, a restore to a retained time has a gap in its history. --control keeps every file.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, waitUntil } from "../../harness/index.js";
import { countFullFiles, defineContinuousBackup, startBackup } from "../../harness/backup.js";

const cluster = await Cluster.start({ hasConsole: true, script: 'nimbara.define_action("earn", function(player) nimbara.mint_money(player, 777) end)' });
const backupDirectory = defineContinuousBackup(cluster, "--full-interval", "4s", "--keep", IS_CONTROL ? "1h" : "2s");
const ada = await cluster.connectClient("ada");
await startBackup(cluster);
const waitForFullFiles = (count) => waitUntil(`the backup has ${count} full files`, () => countFullFiles(cluster) >= count, 60_000);
await cluster.restartConsole(async () => {
  await callAction(ada, "earn");
  await waitForFullFiles(2);
});
await waitForFullFiles(3);
await cluster.stopProcesses("backup", "SIGTERM");
await cluster.waitForEntry("ada", (entry) => JSON.stringify(entry).includes('"earn"'));
await cluster.stopAllProcesses();

// This time is within --keep of the third full file.
const thirdFileTime = [...cluster.readLog("backup").matchAll(/wrote a full backup up to (\S+)/g)][2][1];
const time = new Date(Date.parse(thirdFileTime) - 1000).toISOString();
const restoredDirectory = `${cluster.directory}/restored`;
const output = await requireCommand("restore", backupDirectory, restoredDirectory, "--at", time);
const history = await requireCommand("history", "ada", restoredDirectory);
expectEqual("the restored history", { hasTransfer: history.includes("777 cash"), hasGap: output.includes("history is incomplete") }, { hasTransfer: true, hasGap: false });
