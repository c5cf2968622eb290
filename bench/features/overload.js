// Offers one node up to ten times its capacity of actions or queries, and prints the goodput, the waits and the takeovers.
// Usage: node bench/features/overload.js [cheap|costly|query]...    NIMBARA_EXECUTABLE selects another release.
// Three light players each send the crowd's action every 3 s. A bystander sends an empty one every second.
import { fork } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { Cluster, requireCommand, sleep } from "../../tests/system/reproductions/harness/index.js";
import { makeArray } from "./measurement.js";

const PLAYER_COUNT = 600;
const WARMUP_S = 4;
const MEASUREMENT_S = 6;
const ROUND_COUNT = 3;
const TABLES = `
[view]
near_radius_m = 5
mid_radius_m = 10
far_radius_m = 15
[types.note]
kind = "record"
fields.recipient = { type = "integer" }
fields.text = { type = "text" }
indexes.by_recipient = { fields = ["recipient"] }
${makeArray(PLAYER_COUNT, (index) => `[[spawn_points]]\nposition_m = [${20 + 40 * (index % 45)}, ${20 + 40 * Math.floor(index / 45)}]\n`).join("")}`;
const SCRIPT = `
local function compute(count)
  local sum = 0
  for index = 1, count do sum = sum + math.sin(index) end
end
nimbara.define_action("empty", function() end)
nimbara.define_action("cheap", function(player) compute(400) nimbara.mint_money(player, 1) end)
nimbara.define_action("costly", function(player) compute(15000) nimbara.mint_money(player, 1) end)
nimbara.define_action("query", function(_, recipient)
  return #nimbara.query_index("note", "by_recipient", { equal = { recipient = recipient }, limit = 20 })
end)`;

const cluster = await Cluster.start({ shardCount: 1, nodeCount: 1, tables: TABLES, script: SCRIPT, configureProcesses: ({ commandLines }) => {
  for (const [name, commandLine] of commandLines) if (name.startsWith("gateway")) commandLine.push("--actions-per-second", 100_000);
} });
const notesPath = `${cluster.directory}/notes.jsonl`;
fs.writeFileSync(notesPath, makeArray(20_000, (id) => JSON.stringify({ type: "note", id, fields: { recipient: id % 1000, text: "Meet me at the harbor" } })).join("\n"));
await requireCommand("import", cluster.directory, notesPath);

const crowd = fork(new URL("overload_crowd.js", import.meta.url));
process.on("exit", () => crowd.kill());
async function callCrowd(command) {
  crowd.send(command);
  return (await once(crowd, "message"))[0];
}
await callCrowd({ gateways: cluster.gateways, tokens: makeArray(PLAYER_COUNT, (index) => cluster.makeToken(`player${index}`)) });
const [bystander, ...lightPlayers] = await cluster.connectClients("bystander", "light0", "light1", "light2");

// The `clients` take turns. Returns the longest wait in ms, and marks it if an action was refused.
async function measureLongestWait(clients, actionName) {
  const waits = [];
  for (let second = 0; second < WARMUP_S + MEASUREMENT_S; ++second, await sleep(1000)) {
    const startTimeMs = performance.now();
    waits.push(clients[second % clients.length].actions.call(actionName, 1).then(({ isOk }) => ({ isOk, waitMs: performance.now() - startTimeMs })));
  }
  const results = await Promise.all(waits);
  return `${Math.max(...results.map(({ waitMs }) => waitMs)).toFixed(0)} ms${results.every(({ isOk }) => isOk) ? "" : " (refused)"}`;
}

const readNodeCpuS = () => Number(fs.readFileSync(`/proc/${cluster.getProcessId("node-0")}/schedstat`, "utf8").split(" ")[0]) / 1e9;
async function measureNodeCpuS() {
  await sleep(WARMUP_S * 1000);
  const startCpuS = readNodeCpuS();
  await sleep(MEASUREMENT_S * 1000);
  return readNodeCpuS() - startCpuS;
}

// Without `rate`, each player has four actions in flight. Returns the successful actions per second.
async function runStage(actionName, label, rate) {
  const [{ okCount, refusedCount, longestWaitMs }, lightWait, bystanderWait, nodeCpuS] = await Promise.all([
    callCrowd({ actionName, rate, warmupS: WARMUP_S, measurementS: MEASUREMENT_S }),
    measureLongestWait(lightPlayers, actionName),
    measureLongestWait([bystander], "empty"),
    measureNodeCpuS(),
  ]);
  const formatRate = (count) => (count / MEASUREMENT_S).toFixed(0).padStart(6);
  console.log(`${actionName} ${label.padEnd(11)} ok ${formatRate(okCount)}/s, ${(okCount / nodeCpuS).toFixed(0)} per CPU second of the node,` +
    ` refused ${formatRate(refusedCount)}/s; longest waits: crowd ${longestWaitMs.toFixed(0)} ms, light players ${lightWait}, bystander ${bystanderWait}`);
  await sleep(3000); // The clock recovers.
  return okCount / MEASUREMENT_S;
}

const getMedian = (values) => values.toSorted((first, second) => first - second)[values.length >> 1];

for (const actionName of process.argv.length > 2 ? process.argv.slice(2) : ["cheap", "costly", "query"]) {
  // The two loads alternate, because the speed of a shared machine drifts. The lower one just saturates the node.
  const capacity = await runStage(actionName, "2 times", 2 * (await runStage(actionName, "closed loop")));
  const [peakGoodputs, overloadGoodputs] = [[], []];
  for (let round = 0; round < ROUND_COUNT; ++round) {
    peakGoodputs.push(await runStage(actionName, "1.25 times", 1.25 * capacity));
    overloadGoodputs.push(await runStage(actionName, "10 times", 10 * capacity));
  }
  const percentage = (100 * getMedian(overloadGoodputs)) / getMedian(peakGoodputs);
  console.log(`${actionName}: ${percentage.toFixed(0)}% of the peak goodput at ten times; ${(await cluster.fetchStatus()).failover_count ?? 0} takeovers so far`);
}
process.exit(0);
