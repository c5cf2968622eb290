// Runs a cluster on loopback with clients and faults, and checks the record. See README.md.
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { parseArgs } from "node:util";
import { Cluster } from "./cluster.js";
import { DiskDump } from "./dump.js";
import { injectFault, listFaultNames } from "./faults.js";
import { readRecord, recordRun, writeRecord } from "./record.js";
import { Scenario } from "./scenario.js";
import { Random, parseInteger, sleep, waitUntil } from "./support.js";
import { REQUIRED_ACTIONS, REQUIRED_SCRIPT_ACTIONS, checkRun, printVerdict } from "./verdict.js";

// Exceeds the promised 5 s, so that only a failover can keep the promise.
const FAILOVER_DURATION_MS = 6000;
// Exceeds the 2 s after which players and the leadership leave a slow machine.
const SLOW_DURATION_MS = 2500;
// For a fault of a majority in every shard, which permits no failover.
const OUTAGE_DURATION_MS = 1200;
// A short run has those that its world permits.
const SHORT_FAULT_DURATIONS_MS = {
  "kill:node": FAILOVER_DURATION_MS,
  "pause:node": FAILOVER_DURATION_MS,
  "block_output:node": FAILOVER_DURATION_MS,
  "terminate:node": FAILOVER_DURATION_MS,
  "reload:node": 0,
  "kill:gateway": FAILOVER_DURATION_MS,
  "partition:gateway": FAILOVER_DURATION_MS,
  "kill:console": OUTAGE_DURATION_MS,
  "overload:node": FAILOVER_DURATION_MS,
  "partition:leader": FAILOVER_DURATION_MS,
  "kill:leader": FAILOVER_DURATION_MS,
  "pause_majority:leader": FAILOVER_DURATION_MS,
  "delay:node": SLOW_DURATION_MS,
  "kill_shard:leader": FAILOVER_DURATION_MS,
  "delay:gateway": SLOW_DURATION_MS,
  "partition_from_shards:leader": FAILOVER_DURATION_MS,
  "throttle:node": SLOW_DURATION_MS,
  "wipe_then_kill_leader:follower": OUTAGE_DURATION_MS,
  "delay:leader": SLOW_DURATION_MS,
  "kill_all:leader": OUTAGE_DURATION_MS,
  "throttle:gateway": SLOW_DURATION_MS,
  "throttle:leader": SLOW_DURATION_MS,
};
const COVERAGE_TIMEOUT_MS = 120_000;
const RECORD_FILE_NAME = "record.jsonl";

function planFaults(faultNames, { long, fault: names }, random) {
  if (!long && !names) {
    return Object.entries(SHORT_FAULT_DURATIONS_MS)
      .filter(([name]) => faultNames.includes(name))
      .map(([name, durationMs]) => ({ name, durationMs }));
  }
  return (names ?? random.drawPermutation(faultNames)).map((name) => ({
    name,
    // Stalls outlast the promised 5 s, so that only a failover can keep the promise.
    durationMs: /^(pause|partition|block|overload|delay|throttle)(?!.*follower)/.test(name)
      ? random.drawElement([700, 6000, 10_000])
      : random.drawInteger(0, 2000),
  }));
}

async function runFaults(cluster, workload, options, random) {
  const faults = [];
  await sleep(1500);
  for (const { name, durationMs } of planFaults(listFaultNames(cluster), options, random)) {
    console.log(`${name} for ${durationMs} ms`);
    faults.push(await injectFault(name, { cluster, workload, random, durationMs }));
  }
  const names = [...REQUIRED_ACTIONS, ...(cluster.isScripted ? REQUIRED_SCRIPT_ACTIONS : [])];
  const hasSucceeded = (name) => workload.listSuccessfulActions().has(name);
  await waitUntil(
    `each of ${names} has succeeded`,
    () => names.every(hasSucceeded),
    COVERAGE_TIMEOUT_MS,
  );
  await new Scenario(workload).runSteps(cluster);
  return faults;
}

async function waitForWebhook(receiver, { histories }) {
  const lastEntries = Object.values(histories).flatMap(({ entries }) => entries.slice(-1));
  const sequence = Math.max(...lastEntries.map((entry) => entry.sequence));
  await waitUntil(`the webhook has sequence ${sequence}`, () => receiver.lastSequence >= sequence);
  return [...receiver.deliveries];
}

function summarizeShards(executable, directory, { shardCount, disks, retiredDisks }) {
  const summarizeDisks = (candidates, shard) =>
    Promise.all(
      candidates
        .filter((disk) => disk.shard === shard)
        .map(({ name }) => new DiskDump(executable, path.join(directory, name)).summarize()),
    );
  return Promise.all(
    Array.from({ length: shardCount }, async (_, shard) => ({
      disks: await summarizeDisks(disks, shard),
      retiredDisks: await summarizeDisks(retiredDisks, shard),
    })),
  );
}

async function recordCluster(executable, directory, world, seed, options) {
  const cluster = new Cluster(executable, directory, world);
  process.on("exit", () => cluster.servers.forEach((server) => server.sendSignal("SIGKILL")));
  let record;
  try {
    await cluster.start(seed);
    const runOptions = { ...world, seed, playerCount: options.long ? 40 : 20, drainTimeoutMs: 6000 };
    record = await recordRun(cluster.administrator, runOptions, (workload) =>
      runFaults(cluster, workload, options, new Random(seed)),
    );
    if (world.isScripted) record.deliveries = await waitForWebhook(cluster.webhookReceiver, record);
    await cluster.quiesce();
  } finally {
    await cluster.stop();
  }
  const [disks, retiredDisks] = [cluster.replicas, cluster.retiredDisks].map((holders) =>
    holders.map(({ shard, disk }) => ({ shard, name: path.basename(disk) })),
  );
  const { unexpectedExits } = cluster;
  const isShort = !options.long && !options.fault;
  writeRecord(path.join(directory, RECORD_FILE_NAME), { ...record, disks, retiredDisks, unexpectedExits, isShort });
}

async function checkDirectory(executable, directory, isSafetyOnly) {
  const record = await readRecord(path.join(directory, RECORD_FILE_NAME));
  const shards = await summarizeShards(executable, directory, record);
  return [
    ...record.unexpectedExits,
    ...(await checkRun(record, shards, { isSafetyOnly, checksCorruptions: record.isShort })),
  ];
}

const { values: options } = parseArgs({
  options: {
    executable: { type: "string", default: "build/release/nimbara" },
    seed: { type: "string", default: "1" },
    scripted: { type: "boolean" },
    "shard-count": { type: "string", default: "1" },
    "notice-batches": { type: "string", default: "0" },
    long: { type: "boolean" },
    fault: { type: "string", multiple: true },
    "safety-only": { type: "boolean" },
    record: { type: "string" },
    check: { type: "string" },
  },
});
const seed = parseInteger("seed", options.seed, 0, 999_999_999);
const shardCount = parseInteger("shard-count", options["shard-count"], 1, 16);
const noticeBatchCount = parseInteger("notice-batches", options["notice-batches"], 0, 1000);
const world = { shardCount, noticeBatchCount, isScripted: options.scripted || shardCount > 1 };
const unknownFault = options.fault?.find((name) => !listFaultNames(world).includes(name));
if (unknownFault)
  throw new Error(`--fault ${unknownFault} is not one of ${listFaultNames(world).join(", ")}`);
if (options.record && options.check) throw new Error("--record and --check exclude each other");

const executable = path.resolve(options.executable);
const directory = path.resolve(
  options.record ?? options.check ?? fs.mkdtempSync(path.join(os.tmpdir(), "nimbara-audit-")),
);
if (!options.check) {
  if (options.record) fs.mkdirSync(directory);
  console.log(`Seed ${seed}. A failure leaves the record, logs and disks in ${directory}`);
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
  await recordCluster(executable, directory, world, seed, options);
}
if (!options.record) {
  const failures = await checkDirectory(executable, directory, options["safety-only"]);
  printVerdict(failures);
  if (failures.length === 0 && !options.check) fs.rmSync(directory, { recursive: true });
}
