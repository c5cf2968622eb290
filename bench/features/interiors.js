// Times actions in busy interiors that have equal coordinates, as the copies of one apartment do.
// Usage: node bench/features/interiors.js [SCALE [--spread] [--iterations N] [--action-rate N]]
// Each player is alone in an instance with 10 props. With --spread each interior has its own coordinates, which is the control.
// The input is open-loop: a latency lasts from the scheduled send time to the result. NIMBARA_EXECUTABLE selects another release.
import { fork } from "node:child_process";
import { once } from "node:events";
import { parseArgs } from "node:util";
import { Random } from "../../tests/audit/support.js";
import { Cluster, sleep } from "../../tests/system/reproductions/harness/index.js";
import { SCALE, makeArray, measureOperation } from "./measurement.js";

const INTERIOR_COUNT = 1000 * SCALE;
const PROP_COUNT = 10;
const PLAYER_COUNT_PER_PROCESS = Math.max(250, INTERIOR_COUNT / 4);
const SETTLING_MS = 4000;
const LOAD_MS = 10_000;
const { values: options } = parseArgs({
  allowPositionals: true,
  options: {
    spread: { type: "boolean", default: false },
    iterations: { type: "string", default: "6000" }, // About 0.8 ms for each action.
    "action-rate": { type: "string", default: "2" }, // Per player and second.
  },
});

const random = new Random(1);
const origins = makeArray(INTERIOR_COUNT, () => (options.spread ? [random.drawInteger(50, 3950), random.drawInteger(50, 3950)] : [200, 200]));
const formatInterior = ([x, y], index) => `[instances.home${index}]\nid = ${index + 1}\n` + makeArray(PROP_COUNT, (propIndex) =>
  `[placements.prop${index}_${propIndex}]\ntype = "prop"\nposition_m = [${x + propIndex}, ${y}]\ninstance = "home${index}"\n`).join("");
const cluster = await Cluster.start({
  nodeCount: 4,
  gatewayCount: 2,
  sideM: 4000,
  tables: origins.map(formatInterior).join(""),
  script: `nimbara.define_action("work", function()
    local sum = 0
    for index = 1, ${Number(options.iterations)} do sum = sum + math.sin(index) end
  end)`,
});

const workers = makeArray(Math.ceil(INTERIOR_COUNT / PLAYER_COUNT_PER_PROCESS), () => fork(new URL("interior_players.js", import.meta.url)));
const callWorkers = (makeRequest) => Promise.all(workers.map(async (worker, index) => {
  worker.send(makeRequest(index));
  return (await once(worker, "message"))[0];
}));
const players = origins.map(([x, y], index) => ({
  token: cluster.makeToken(`player${index}`),
  gateway: cluster.gateways[index % cluster.gateways.length],
  destination: { x, y, instance: index + 1 },
}));
await callWorkers((workerIndex) => ({ players: players.filter((_, index) => Math.floor(index / 2) % workers.length === workerIndex) }));
await sleep(SETTLING_MS);

const reports = await measureOperation(cluster, `${INTERIOR_COUNT} interiors, ${options.spread ? "spread" : "equal"} coordinates`, () =>
  callWorkers((seed) => ({ seed, actionRate: Number(options["action-rate"]), durationMs: LOAD_MS })));
const [latenciesMs, lagsMs] = ["latenciesMs", "lagsMs"].map((name) => reports.flatMap((report) => report[name]).sort((first, second) => first - second));
const formatPercentile = (fraction, samples = latenciesMs) => samples[Math.floor(fraction * (samples.length - 1))].toFixed(0);
// A latency includes the lag of its client's process, at the send and again at the result.
console.log(`client processes: p99 of the send lag ${formatPercentile(0.99, lagsMs)} ms, ` +
  `utilization ${reports.map(({ utilization }) => `${Math.round(100 * utilization)}%`).join(" ")}`);
const { partitions } = await cluster.fetchStatus();
console.log(`p50 ${formatPercentile(0.5)} ms, p99 ${formatPercentile(0.99)} ms, ` +
  `${reports.reduce((sum, { refusedCount }) => sum + refusedCount, 0)} of ${latenciesMs.length} refused, ` +
  `lowest clock rate ${Math.round(100 * Math.min(...reports.map(({ minClockRate }) => minClockRate)))}%`);
console.log(`players by partition: ${partitions.map(({ player_count = 0 }) => player_count)}`);
for (const worker of workers) worker.kill();
process.exit(0);
