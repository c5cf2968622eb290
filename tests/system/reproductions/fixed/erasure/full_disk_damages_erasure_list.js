// The disk fills while an erasure appends its line to erasures.txt across the end of a block, so a part of the line stays. After
// space is freed, every erasure and every backup refuses the list, and the console no longer starts, until the file is edited.
// --control fills the disk while the line still fits into the list's last block.
// Needs root.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, runCommand, waitUntil } from "../../harness/index.js";

const BLOCK_BYTE_COUNT = 4096;
const cluster = await Cluster.start({ hasConsole: true });
await cluster.connectClients("ada", "bob");
// Only the list is on the small disk, so that no other write fails.
const diskDirectory = `${cluster.directory}/small-disk`;
fs.mkdirSync(diskDirectory);
execFileSync("mount", ["-t", "tmpfs", "-o", "size=64k", "tmpfs", diskDirectory]);
process.prependListener("exit", () => execFileSync("umount", ["--lazy", diskDirectory]));
fs.rmSync(`${cluster.directory}/erasures.txt`, { force: true });
fs.symlinkSync(`${diskDirectory}/erasures.txt`, `${cluster.directory}/erasures.txt`);
// The empty lines stand for about 70 earlier erasures.
fs.writeFileSync(`${diskDirectory}/erasures.txt`, "\n".repeat(BLOCK_BYTE_COUNT - (IS_CONTROL ? 200 : 15)));
fs.writeFileSync(`${diskDirectory}/filler`, Buffer.alloc(64 * 1024 - BLOCK_BYTE_COUNT));
console.log(await runCommand("staff", "erase", "ada", cluster.directory));
fs.rmSync(`${diskDirectory}/filler`);
console.log(fs.readFileSync(`${diskDirectory}/erasures.txt`, "utf8").trim());

const erasure = await runCommand("staff", "erase", "bob", cluster.directory);
const backup = await runCommand("backup", cluster.directory, "-o", `${cluster.directory}/backups/city.backup`);
await cluster.stopProcesses("console", "SIGTERM");
cluster.startProcesses("console");
await waitUntil("the console answers or exits", async () => !cluster.isRunning("console") || (await cluster.callApi("players").catch(() => ({}))).status === 200);
console.log(erasure, backup, fs.readdirSync(`${cluster.directory}/backups`), cluster.readLog("console").trim().split("\n").at(-1));
expectEqual("the state after space is freed", { erasureExitCode: erasure.exitCode, backupExitCode: backup.exitCode, isConsoleRunning: cluster.isRunning("console") },
  { erasureExitCode: 0, backupExitCode: 0, isConsoleRunning: true });
