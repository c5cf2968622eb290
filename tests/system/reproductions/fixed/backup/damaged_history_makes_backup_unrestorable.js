// One page of history.sqlite is zeroed while the console is stopped. A continuous backup copies it without an error, and
// `verify-backup` lists its times, but every restore fails, although the world is intact. --control damages no page.
// With --latent the page has old entries, so the console runs on, and an earlier erasure makes the restore read it.
// Variants: --single --latent
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { awaitPresentBackup, defineContinuousBackup, startBackup } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireCommand, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, script: 'nimbara.define_action("earn", function(player) nimbara.mint_money(player, 1) end)' });
const backupDirectory = defineContinuousBackup(cluster);
const [ada] = await cluster.connectClients("ada", "bob");
const isLatent = hasOption("--latent");
if (isLatent) {
  await Promise.all(Array.from({ length: 300 }, () => callAction(ada, "earn")));
  await requireCommand("staff", "erase", "bob", cluster.directory);
}
await cluster.waitForHistory(ada);
await cluster.stopProcesses("console", "SIGTERM");

const historyFile = `${cluster.directory}/history/history.sqlite`;
const queryNumber = (statement) => Number(execFileSync("sqlite3", [historyFile, statement]));
const pageByteCount = queryNumber("PRAGMA page_size");
const pageNumber = queryNumber(isLatent
  ? "SELECT pageno FROM dbstat WHERE name = 'entries' AND pagetype = 'leaf' ORDER BY path LIMIT 1 OFFSET 2"
  : "SELECT rootpage FROM sqlite_schema WHERE name = 'keys'");
if (!IS_CONTROL) fs.writeSync(fs.openSync(historyFile, "r+"), Buffer.alloc(pageByteCount), 0, pageByteCount, (pageNumber - 1) * pageByteCount);
if (isLatent) {
  cluster.startProcesses("console");
  await cluster.waitForConsole();
  await cluster.requireApi("mint", { account: "ada", amount: 1, reason: "The console works" });
}

const source = hasOption("--single") ? `${backupDirectory}/city.backup` : backupDirectory;
if (hasOption("--single")) {
  // A refusal of the backup would be right too.
  if ((await runCommand("backup", cluster.directory, "-o", source)).exitCode !== 0)
    await requireCommand("backup", cluster.directory, "-o", source, "--no-history");
} else {
  await startBackup(cluster);
  await awaitPresentBackup(backupDirectory);
  console.log(cluster.readLog("backup"));
}
await cluster.stopAllProcesses();
console.log(await requireCommand("verify-backup", source));
const { exitCode, stderr } = await runCommand("restore", source, `${cluster.directory}/restored`);
expectEqual("the outcome of the restore", exitCode === 0 ? "restored" : stderr.trim().split("\n").at(-1), "restored");
