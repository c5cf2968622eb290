// Runs a cluster on loopback with clients and faults, and checks the record. See README.md.
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { parseArgs } from "node:util";
import { Cluster } from "./cluster.js";
import { DiskDump } from "./dump.js";
import { injectFault, listFaultNames } from "./faults.js";
import { recordRun, writeRecord } from "./record.js";
import { Scenario } from "./scenario.js";
import { Random, parseInteger, sleep, waitUntil } from "./support.js";
import { REQUIRED_ACTIONS, REQUIRED_SCRIPT_ACTIONS, checkRun, printVerdict } from "./verdict.js";

// A short run has those that its world permits.
const SHORT_FAULTS = [
  "kill:node",
  "pause:node",
  "block_output:node",
  "terminate:node",
  "reload:node",
  "kill:gateway",
  "partition:gateway",
  "kill:console",
  "partition:leader",
  "pause_majority:leader",
  "kill_shard:leader",
  "wipe_then_kill_leader:follower",
  "delay:node",
  "delay:gateway",
  "delay:leader",
  "throttle:node",
  "throttle:gateway",
  "throttle:leader",
];
const COVERAGE_TIMEOUT_MS = 120_000;

function planFaults(faultNames, { long, fault: names }, random) {
  if (!long && !names) {
    return SHORT_FAULTS.filter((name) => faultNames.includes(name)).map((name) => ({
      name,
      durationMs: 1200,
    }));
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

function summarizeShards(cluster) {
  const summarizeDisks = (holders, shard) =>
    Promise.all(
      holders
        .filter((holder) => holder.shard === shard)
        .map(({ disk }) => new DiskDump(cluster.executable, disk).summarize()),
    );
  return Promise.all(
    Array.from({ length: cluster.shardCount }, async (_, shard) => ({
      disks: await summarizeDisks(cluster.replicas, shard),
      retiredDisks: await summarizeDisks(cluster.retiredDisks, shard),
    })),
  );
}

const { values: options } = parseArgs({
  options: {
    executable: { type: "string", default: "build/release/nimbara" },
    seed: { type: "string", default: "1" },
    scripted: { type: "boolean" },
    "shard-count": { type: "string", default: "1" },
    long: { type: "boolean" },
    fault: { type: "string", multiple: true },
    "safety-only": { type: "boolean" },
  },
});
const seed = parseInteger("seed", options.seed, 0, 999_999_999);
const shardCount = parseInteger("shard-count", options["shard-count"], 1, 16);
const world = { shardCount, isScripted: options.scripted || shardCount > 1 };
const isSafetyOnly = options["safety-only"];
const unknownFault = options.fault?.find((name) => !listFaultNames(world).includes(name));
if (unknownFault)
  throw new Error(`--fault ${unknownFault} is not one of ${listFaultNames(world).join(", ")}`);

const directory = fs.mkdtempSync(path.join(os.tmpdir(), "nimbara-audit-"));
console.log(`Seed ${seed}. A failure leaves the record, logs and disks in ${directory}`);
const cluster = new Cluster(path.resolve(options.executable), directory, world);
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
process.on("exit", () => cluster.servers.forEach((server) => server.sendSignal("SIGKILL")));
let record;
try {
  await cluster.start(seed);
  const runOptions = {
    ...world,
    seed,
    playerCount: options.long ? 40 : 20,
    drainTimeoutMs: isSafetyOnly ? 60_000 : 6000,
  };
  record = await recordRun(cluster.administrator, runOptions, (workload) =>
    runFaults(cluster, workload, options, new Random(seed)),
  );
  if (world.isScripted) record.deliveries = await waitForWebhook(cluster.webhookReceiver, record);
  await cluster.quiesce();
} finally {
  await cluster.stop();
}
const recordPath = path.join(directory, "record.jsonl");
if (world.isScripted) writeRecord(recordPath, record);
const failures = [
  ...cluster.unexpectedExits,
  ...(await checkRun(record, await summarizeShards(cluster), {
    isSafetyOnly,
    checksCorruptions: !options.long && !options.fault,
  })),
];
printVerdict(failures);
if (failures.length === 0) fs.rmSync(directory, { recursive: true });
