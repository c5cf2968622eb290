// Players use about 60% of a node whose round trip to the log is 80 ms. One more player repeats an action of 30 cheap queries.
// That action's waits for its answers count as waits for CPU time, so the partition's clock drops to 11%. --control omits that player.
// Needs an idle machine.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectAtMost, sleep } from "../../harness/index.js";

const [DURATION_MS, UTILIZATION, RUN_COUNT] = [20_000, 0.6, 3];
let proxies;
const cluster = await Cluster.start({ configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
  tables: '[types.note]\nkind = "record"\nfields = { number = { type = "integer" } }\nindexes.by_number = { fields = ["number"] }',
  script: `local function compute() local sum = 0 for index = 1, 100000 do sum = sum + math.sin(index) end end
local function query(count) for limit = 1, count do nimbara.query_index("note", "by_number", {limit = limit}) end end
nimbara.define_action("compute", compute)
nimbara.define_action("work", function() compute() query(${RUN_COUNT - 1}) end)
nimbara.define_action("read_pages", function() query(30) end)` });
const operator = await cluster.connectClient("operator", { claims: { privileged: true } });
const [reader, ...players] = await cluster.connectClients(...Array.from({ length: 101 }, (_, index) => `player${index}`));
await sleep(1500);
const calibrationStartTime = performance.now();
await Promise.all(Array.from({ length: 100 }, () => callAction(operator, "compute")));
const costMs = (RUN_COUNT * (performance.now() - calibrationStartTime)) / 100;
proxies.setDelay(40);
await sleep(3000);

const [clockRates, endTime] = [[], performance.now() + DURATION_MS];
setInterval(() => clockRates.push(operator.clockRate), 100);
(async () => { while (!IS_CONTROL) await awaitResultCode(reader.actions.call("read_pages")); })();
let maxWaitMs = 0;
// Three players act at once.
for (let [index, dueTime] = [0, performance.now()]; dueTime < endTime; ++index) {
  if (index % 3 === 0) await sleep(Math.max(0, (dueTime += (3 * costMs) / UTILIZATION) - performance.now()));
  const sendTime = performance.now();
  awaitResultCode(players[index % players.length].actions.call("work")).then(() => (maxWaitMs = Math.max(maxWaitMs, performance.now() - sendTime)));
}
const slowShare = clockRates.filter((rate) => rate < 0.3).length / clockRates.length;
console.log(JSON.stringify({ costMs, maxWaitMs, slowShare }));
expectAtMost("the share of the time with a clock rate below 30%", slowShare, 0.1);
