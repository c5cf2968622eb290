// `verify-backup` lists the times of a backup whose erasures.txt was not copied along, although a restore of each fails.
// --control keeps the file.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, runCommand, waitUntil } from "../../harness/index.js";
import { awaitPresentBackup, defineContinuousBackup, startBackup } from "../../harness/backup.js";

const cluster = await Cluster.start({ hasConsole: true });
await cluster.connectClient("ada");
const backupDirectory = defineContinuousBackup(cluster);
await startBackup(cluster);
await cluster.requireApi("erase", { account: "ada" });
const listPath = `${backupDirectory}/erasures.txt`;
await waitUntil("the backup lists the erasure", () => /^\d/m.test(fs.readFileSync(listPath, "utf8")));
const time = await awaitPresentBackup(backupDirectory);
await cluster.stopAllProcesses();
if (!IS_CONTROL) fs.rmSync(listPath);
const verification = await runCommand("verify-backup", backupDirectory);
const restoration = await runCommand("restore", backupDirectory, `${cluster.directory}/restored`, "--at", time);
console.log(verification.stdout, restoration.stderr);
if (IS_CONTROL) assert.equal(restoration.exitCode, 0);
const isReported = verification.exitCode !== 0 || (verification.stdout + verification.stderr).includes("erasures.txt");
expectEqual("whether the restore works, or verify-backup has reported the list", restoration.exitCode === 0 || isReported, true);
