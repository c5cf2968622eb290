// Once the history database is damaged, a continuous backup writes full files without it. A restore then has no history,
// although an earlier full file and the increments have all of it. --control omits the damage.
import fs from "node:fs";
import { countFullFiles } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, requireOk, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await requireOk(ada.actions.remotePay(bob.self.id, 123));
await cluster.waitForHistory(ada);
const backupDirectory = `${cluster.directory}/backups`;
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "1s", "--full-interval", "3s"]);
cluster.startProcesses("backup");
await waitUntil("the backup has a full file", () => countFullFiles(cluster) > 0);

await cluster.stopProcesses("console", "SIGTERM");
for (const name of IS_CONTROL ? [] : fs.readdirSync(`${cluster.directory}/history`)) {
  if (/\.sqlite(-wal)?$/.test(name)) fs.writeFileSync(`${cluster.directory}/history/${name}`, Buffer.alloc(4096), { flag: "r+" });
}
const fullFileCount = countFullFiles(cluster);
await waitUntil("the backup has two more full files or has exited", () => countFullFiles(cluster) >= fullFileCount + 2 || !cluster.isRunning("backup"));
if (cluster.isRunning("backup")) await cluster.stopProcesses("backup", "SIGTERM");

console.log(await requireCommand("restore", backupDirectory, `${cluster.directory}/restored`));
const { stdout } = await runCommand("history", "account:ada", `${cluster.directory}/restored`);
expectEqual("whether the restored history has the payment to bob", /\b123\b.*bob|bob.*\b123\b/.test(stdout), true);
