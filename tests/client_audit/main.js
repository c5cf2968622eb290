// Records what clients send and receive during faults, and checks the record. README.md has the usage.
import assert from "node:assert/strict";
import fs from "node:fs";
import { parseArgs } from "node:util";
import { Random } from "../audit/support.js";
import { Cluster, expectEqual, requireCommand, sleep } from "../system/reproductions/harness/index.js";
import { checkRecord } from "./checker.js";
import { FAULT_NAMES, addLinkProxies, injectFault } from "./faults.js";
import { Player } from "./player.js";
import { PLAYER_COUNT, makeWorldFiles } from "./world.js";

const FAULT_FREE_DURATION_MS = 15_000;
const DRAIN_TIMEOUT_MS = 30_000;

async function restoreBackup(cluster) {
  const file = `${cluster.directory}.backup`;
  process.on("exit", () => fs.rmSync(file, { force: true }));
  await requireCommand("backup", cluster.directory, "--output", file, "--no-history");
  await cluster.stopAllProcesses();
  fs.rmSync(cluster.directory, { recursive: true });
  await requireCommand("restore", file, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways);
  cluster.startProcesses([...cluster.commandLines.keys()]);
}

async function recordRun(shardCount, seed, faultNames) {
  let links;
  const cluster = await Cluster.start({ shardCount, nodeCount: Math.max(4, 2 * shardCount), gatewayCount: 2, files: makeWorldFiles(0),
    async configureProcesses(stoppedCluster) {
      links = await addLinkProxies(stoppedCluster);
      for (const commandLine of stoppedCluster.commandLines.values()) {
        if (commandLine[0] === "gateway") commandLine.splice(commandLine.indexOf("--threads"), 2, "--threads", 4, "--sessions-per-thread", 5);
        if (commandLine[0] === "log") commandLine.push("--split-player-count", 8, "--merge-player-count", 4, "--checkpoint-interval", 2 ** 20);
      }
    } });
  const record = { shardCount, seed, actions: [], sessions: [], faults: [] };
  const rows = [];
  const players = Array.from({ length: PLAYER_COUNT }, (_, index) => new Player(index, new Random(1000 * seed + index), record, rows));
  await Promise.all(players.map((player) => player.logIn(cluster)));

  let isRunning = true;
  record.startTime = performance.now();
  const loads = Promise.all(players.map((player) => player.runLoad(() => isRunning)));
  const random = new Random(seed);
  await sleep(FAULT_FREE_DURATION_MS);
  for (const [index, faultName] of faultNames.entries()) {
    await cluster.saveFiles(makeWorldFiles(index + 1));
    record.faults.push(await injectFault(cluster, links, faultName, random));
    await sleep(2000);
  }
  await sleep(FAULT_FREE_DURATION_MS);
  isRunning = false;
  await Promise.race([loads, sleep(DRAIN_TIMEOUT_MS)]);
  await sleep(2000); // The last events arrive.
  const sessions = structuredClone(record.sessions);
  for (const { client } of players) client.abortSession();
  expectEqual("the list of processes that have exited", [...cluster.commandLines.keys()].filter((name) => !cluster.isRunning(name)), []);
  await cluster.saveFiles(makeWorldFiles(faultNames.length + 3)); // The backup overlaps a migration and an index's filling.
  await restoreBackup(cluster);
  await players[0].readRestoredCity(cluster);
  await cluster.stopAllProcesses();
  return JSON.stringify({ ...record, sessions }, (_, value) => (typeof value === "bigint" ? String(value) : value));
}

const { values: options } = parseArgs({ args: process.argv.slice(3), options: {
  "shard-count": { type: "string", default: "1" },
  seed: { type: "string", default: "1" },
  faults: { type: "string", default: FAULT_NAMES.join() },
  output: { type: "string" },
  input: { type: "string" },
} });
const faultNames = options.faults.split(",");
for (const name of faultNames) assert.ok(FAULT_NAMES.includes(name), `--faults has "${name}"; expected some of ${FAULT_NAMES}`);
const text = options.input ? fs.readFileSync(options.input, "utf8") : await recordRun(Number(options["shard-count"]), Number(options.seed), faultNames);
if (options.output) fs.writeFileSync(options.output, text);
expectEqual("the verdict", checkRecord(JSON.parse(text)), { violatedChecks: [], ineffectiveChecks: [] });
