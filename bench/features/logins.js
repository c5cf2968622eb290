// Times simultaneous logins of imported, returning and new users. Usage: node bench/features/logins.js [SCALE]
// One process runs all clients, so it limits the latency. The time of the leader's apply thread is what a larger city multiplies.
import fs from "node:fs";
import { Cluster, requireCommand, sleep } from "../../tests/system/reproductions/harness/index.js";
import { SCALE, makeArray } from "./measurement.js";

const PLAYER_COUNT = 1000 * SCALE;
// The characters are far apart, so that decoding the views takes little of this process's time.
const getPosition = (index) => [20 + 25 * (index % 78), 20 + 25 * Math.floor(index / 78)];
const TABLES = `
[view]
near_radius_m = 5
mid_radius_m = 10
far_radius_m = 15
${makeArray(PLAYER_COUNT, (index) => `[[spawn_points]]\nposition_m = [${getPosition(index)}]\n`).join("")}`;

const cluster = await Cluster.start({ shardCount: 1, tables: TABLES });
const leaderId = cluster.getProcessId(await cluster.findLeaderName());
const readApplyTimeMs = () => Number(fs.readFileSync(`/proc/${leaderId}/task/${leaderId}/schedstat`, "utf8").split(" ")[0]) / 1e6;

async function importUsers(prefix) {
  const path = `${cluster.directory}/${prefix}.jsonl`;
  const makeRow = (index) => ({ type: "character", id: `${prefix}${index}`, account: `${prefix}${index}`, position_m: getPosition(index) });
  fs.writeFileSync(path, makeArray(PLAYER_COUNT, (index) => JSON.stringify(makeRow(index))).join("\n"));
  await requireCommand("import", cluster.directory, path);
}

async function measureLogins(description, prefix) {
  const [startTimeMs, startApplyTimeMs] = [performance.now(), readApplyTimeMs()];
  const clients = makeArray(PLAYER_COUNT, (index) => cluster.startClient(`${prefix}${index}`, { loginTimeoutMs: 300_000 }));
  const latenciesMs = await Promise.all(clients.map(({ ready }) => ready.then(() => performance.now() - startTimeMs)));
  const applyTimeUs = (1000 * (readApplyTimeMs() - startApplyTimeMs)) / PLAYER_COUNT;
  const p99Ms = latenciesMs.toSorted((first, second) => first - second)[Math.floor(0.99 * PLAYER_COUNT)];
  console.log(description.padEnd(40), `p99 ${p99Ms.toFixed(0).padStart(6)} ms, apply thread ${applyTimeUs.toFixed(0).padStart(5)} us per login`);
  await Promise.all(clients.map((client) => client.logout()));
  await sleep(10_000); // The characters become dormant.
}

await measureLogins("new accounts, in cold processes", "first");
await measureLogins("the same users again", "first");
await measureLogins("new accounts", "new");
await measureLogins("the same users again", "new");
await importUsers("early");
await measureLogins("at once after their import", "early");
await importUsers("late");
await sleep(5000);
await measureLogins("5 s after their import", "late");
process.exit(0);
