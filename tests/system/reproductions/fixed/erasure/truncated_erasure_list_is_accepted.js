// The erasures.txt beside a backup has lost its last three bytes. `verify-backup` and `restore` both succeed without naming
// it, and the erased user is back. --control keeps the file whole.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, requireCommand, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const backupDirectory = `${cluster.directory}/backups`;
await cluster.connectClient("ada");
await requireCommand("backup", cluster.directory, "-o", `${backupDirectory}/monday.backup`);
await requireCommand("staff", "erase", "ada", cluster.directory);
await requireCommand("backup", cluster.directory, "-o", `${backupDirectory}/tuesday.backup`);
await cluster.stopAllProcesses();
const listFile = `${backupDirectory}/erasures.txt`;
if (!IS_CONTROL) fs.truncateSync(listFile, fs.statSync(listFile).size - 3);

const restoredDirectory = `${cluster.directory}/restored`;
console.log(await runCommand("verify-backup", `${backupDirectory}/monday.backup`));
const { exitCode, stdout, stderr } = await runCommand("restore", `${backupDirectory}/monday.backup`, restoredDirectory);
console.log(stdout, stderr);
// A refusal that names the file would be right too.
const isAccountRestored = exitCode === 0 && (await runCommand("history", "account:ada", restoredDirectory)).exitCode === 0;
expectEqual("whether the restored city knows the erased account", isAccountRestored, false);
