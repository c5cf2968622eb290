// `restore --erasures` reads as many bytes as the file's size, which is 0 for a pipe. With a list that comes from
// `<(cat first.txt second.txt)`, `<(ssh HOST cat erasures.txt)` or /dev/stdin, the restore succeeds without a message, and
// the erased user is back.
// --control omits the pipe: the option names the file.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { Cluster, EXECUTABLE, IS_CONTROL, expectEqual, requireCommand, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
await cluster.waitForHistory(await cluster.connectClient("ada"));
const [backupFile, restoredDirectory] = [`${cluster.directory}/backups/city.backup`, `${cluster.directory}/restored`];
fs.mkdirSync(`${cluster.directory}/backups`);
await requireCommand("backup", cluster.directory, "-o", backupFile);
await requireCommand("staff", "erase", "ada", cluster.directory);

const { status, stdout, stderr } = spawnSync("bash", ["-c", `"$0" restore "$1" "$2" --erasures ${IS_CONTROL ? '"$3"' : '<(cat "$3")'}`,
  EXECUTABLE, backupFile, restoredDirectory, `${cluster.directory}/erasures.txt`], { encoding: "utf8" });
console.log(stdout, stderr);
const history = status === 0 ? (await runCommand("history", "ada", restoredDirectory)).stdout : "";
expectEqual("whether the restored history names the erased account", history.includes("account:ada"), false);
