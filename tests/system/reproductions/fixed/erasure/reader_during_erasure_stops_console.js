// While another process has a read transaction on history.sqlite, an erasure runs VACUUM, waits 30 s for
// wal_checkpoint(TRUNCATE) on the history's thread, and repeats both. So the console answers 503, and commands stay
// pending. Each repetition adds a copy of the database to the WAL file. With --console the reader has console.sqlite, and a
// ban gets status 500 after 20 s, while the player stays online.
// --control omits the reader's transaction.
// Variants: --console
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { Cluster, IS_CONTROL, expectEqual, hasOption, runCommand, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const [, mallory] = await cluster.connectClients("ada", "mallory");
await cluster.waitForHistory(mallory);
const databaseName = hasOption("--console") ? "console" : "history";
const reader = spawn("sqlite3", ["-readonly", `${cluster.directory}/${databaseName}/${databaseName}.sqlite`]);
process.on("exit", () => reader.kill());
reader.stdin.write(`${IS_CONTROL ? "" : "BEGIN;"} SELECT count(*) FROM sqlite_schema;\n`);
await once(reader.stdout, "data");

const erasure = runCommand("staff", "erase", "ada", cluster.directory);
if (IS_CONTROL) assert.equal((await erasure).exitCode, 0);
await sleep(6000);
const players = await cluster.callApi("players");
const ban = await cluster.callApi("ban", { account: "mallory", reason: "cheating" });
console.log(players, ban);
expectEqual("the statuses of GET players and POST ban", [players.status, ban.status], [200, 200]);
