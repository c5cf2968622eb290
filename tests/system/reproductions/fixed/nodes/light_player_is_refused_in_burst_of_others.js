// 400 players send one script action each at the same time, which takes about 5 s. All of them are served, and the only
// refused player is a bystander that sends 4 empty actions per second, far below its share of the CPU time. In --control
// 40 players send the action.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ script: `
nimbara.define_action("work", function() local sum = 0 for index = 1, 150000 do sum = sum + math.sin(index) end end)` });
const bystander = await cluster.connectClient("bystander");
const players = await cluster.connectClients(...Array.from({ length: IS_CONTROL ? 40 : 400 }, (_, index) => `player${index}`));
await sleep(3000);
const countCodes = (codes) => codes.reduce((counts, code) => ({ ...counts, [code]: (counts[code] ?? 0) + 1 }), {});
const startTime = performance.now();
let burstDurationMs;
const burst = Promise.all(players.map((player) => awaitResultCode(player.actions.call("work")))).finally(() => (burstDurationMs = performance.now() - startTime));
const pings = [];
for (; burstDurationMs === undefined; await sleep(250)) pings.push(awaitResultCode(bystander.actions.call("ping")));
const bystanderCounts = countCodes(await Promise.all(pings));
console.log({ burstDurationMs, playerCounts: countCodes(await burst), bystanderCounts });
expectEqual("the bystander's number of refused actions", bystanderCounts.rate_limited ?? 0, 0);
