// After the loss of the history database, `--keep` deleted the only full files that had a copy of it.
// --control omits the loss.
import fs from "node:fs";
import { countFullFiles } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, requireOk, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await requireOk(ada.actions.remotePay(bob.self.id, 123));
await cluster.waitForHistory(ada);
const backupDirectory = `${cluster.directory}/backups`;
cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", backupDirectory, "--continuous", "--interval", "0.5s", "--full-interval", "1s", "--keep", "1s"]);
cluster.startProcesses("backup");
await waitUntil("the backup has pruned its first chain", () => countFullFiles(cluster) >= 4);

if (!IS_CONTROL) {
  await cluster.stopProcesses("console", "SIGTERM");
  fs.renameSync(`${cluster.directory}/history`, `${cluster.directory}/former-history`);
}
const fullFileCount = countFullFiles(cluster);
await waitUntil("the backup has four more full files", () => countFullFiles(cluster) >= fullFileCount + 4);
await cluster.stopProcesses("backup", "SIGTERM");

const [oldestFile] = fs.readdirSync(backupDirectory).filter((name) => name.endsWith(".backup")).sort();
expectEqual("whether the superseded first file is pruned", Number.parseInt(oldestFile, 10) > 1, true);
await requireCommand("restore", `${backupDirectory}/${oldestFile}`, `${cluster.directory}/restored`);
const { stdout } = await runCommand("history", "account:ada", `${cluster.directory}/restored`);
expectEqual("whether the restored history has the payment to bob", /\b123\b.*bob|bob.*\b123\b/.test(stdout), true);
