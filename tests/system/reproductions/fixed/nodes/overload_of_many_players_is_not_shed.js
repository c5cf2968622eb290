// 300 players each send one script action about every 2 s, which is at most twice their node's capacity. The node refuses
// almost none, so the waits grow beyond 5 s, to 15 s within 25 s. In --control the load is 0.3 times the capacity.
// Takes about 40 s.
// Needs an idle machine.
import { Cluster, IS_CONTROL, awaitResultCode, expectAtMost, requireOk, sleep } from "../../harness/index.js";
import { trackInputDelay } from "../../harness/measurements.js";

const PLAYER_COUNT = 300;
const LOAD_FACTOR = IS_CONTROL ? 0.3 : 2;
const DURATION_MS = 25_000;
const cluster = await Cluster.start({ script: `
nimbara.define_action("work", function() local sum = 0 for index = 1, 150000 do sum = sum + math.sin(index) end end)` });
const bystander = await cluster.connectClient("bystander");
const players = await cluster.connectClients(...Array.from({ length: PLAYER_COUNT }, (_, index) => `player${index}`));
const operator = await cluster.connectClient("operator", { claims: { privileged: true } });
const calibrationStartTime = performance.now();
await Promise.all(Array.from({ length: 100 }, () => requireOk(operator.actions.call("work"))));
const costMs = (performance.now() - calibrationStartTime) / 100;
const intervalMs = (PLAYER_COUNT * costMs) / LOAD_FACTOR;
await sleep(3000);

const getBystanderDelayMs = trackInputDelay(bystander);
const [codeCounts, actions, maxWaitsMs] = [{}, [], []];
const startTime = performance.now();
await Promise.all(players.map(async (player, index) => {
  for (let offsetMs = (index * intervalMs) / PLAYER_COUNT; offsetMs < DURATION_MS; offsetMs += intervalMs) {
    await sleep(startTime + offsetMs - performance.now());
    const [sendTime, periodIndex] = [performance.now(), Math.floor(offsetMs / 5000)];
    actions.push(awaitResultCode(player.actions.call("work")).then((code) => {
      codeCounts[code] = (codeCounts[code] ?? 0) + 1;
      maxWaitsMs[periodIndex] = Math.max(maxWaitsMs[periodIndex] ?? 0, Math.round(performance.now() - sendTime));
    }));
  }
}));
await Promise.all(actions);
console.log(JSON.stringify({ costMs, intervalMs, codeCounts, maxWaitsMs, bystanderDelayMs: getBystanderDelayMs() }));
expectAtMost("the longest wait for a result in ms", Math.max(...maxWaitsMs), 5000);
