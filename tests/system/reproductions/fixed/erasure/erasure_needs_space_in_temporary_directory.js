// An erasure's VACUUM copies the whole history to SQLite's temporary directory, by default /var/tmp, and not to
// the cluster's disk. With a history on a data volume and a small system disk, it fills that disk at each attempt and
// never completes. The error names history.sqlite, whose disk has the space that docs/operations/erasure.md asks for.
// --control omits the small temporary file system: it has 1 GiB.
// Needs root.
import { execFileSync, spawn } from "node:child_process";
import fs from "node:fs";
import { Cluster, EXECUTABLE, IS_CONTROL, expectEqual, runCommand, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const [, bob] = await cluster.connectClients("ada", "bob");
await cluster.waitForHistory(bob);
await cluster.stopProcesses("console", "SIGTERM");
// 200 MB of rows stand for a week of movement, whose default limit is 2 GiB.
execFileSync("sqlite3", [`${cluster.directory}/history/history.sqlite`,
  "CREATE TABLE filler AS SELECT value, zeroblob(1000) FROM generate_series(1, 200000)"]);

const temporaryDirectory = `${cluster.directory}/system-disk`;
fs.mkdirSync(temporaryDirectory);
const log = fs.openSync(`${cluster.directory}/console.log`, "a");
const consoleProcess = spawn("unshare", ["--mount", "sh", "-c", `mount -t tmpfs -o size=${IS_CONTROL ? "1g" : "50m"} tmpfs "$TMPDIR" && exec "$@"`,
  "sh", EXECUTABLE, ...cluster.commandLines.get("console")], { stdio: ["ignore", log, log], env: { ...process.env, TMPDIR: temporaryDirectory } });
process.prependListener("exit", () => consoleProcess.kill("SIGKILL"));
await cluster.waitForConsole();

await runCommand("staff", "erase", "ada", cluster.directory);
const isErased = async () => (await cluster.requireApi("log")).operations.some(({ command }) => command === "erased");
for (let count = 0; count < 20 && !(await isErased()); ++count) await sleep(500);
console.log(cluster.readLog("console").split("\n").filter((line) => line.includes("erasure")).slice(0, 3).join("\n"));
expectEqual("whether the staff log has the entry erased after 20 s", await isErased(), true);
