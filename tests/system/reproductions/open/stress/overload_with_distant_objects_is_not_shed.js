// 36 players on two nodes send script actions at three times their capacity for 15 s. Every fourth action also reads a
// random other player, who may be on the other node. Few actions are refused, and the waits grow far beyond 5 s.
// In --control that action reads its own player. With --districts the city has two shards and default settings.
// The limit is 10 s, because the control has reached 5.9 s on busy CPUs. Lower it to 5 s with the fix.
// Needs an idle machine.
import { Cluster, IS_CONTROL, awaitResultCode, expectAtMost, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const [PLAYER_COUNT, LOAD_FACTOR, DURATION_MS, NODE_COUNT] = [36, 3, 15_000, 2];
const hasDistricts = process.argv.includes("--districts");
const cluster = await Cluster.start({ shardCount: hasDistricts ? 2 : 1, nodeCount: NODE_COUNT,
  configureProcesses: ({ commandLines }) => {
    for (const [name, commandLine] of commandLines) if (!hasDistricts && name.startsWith("replica")) commandLine.push("--split-player-count", "24", "--merge-player-count", "6");
  },
  script: `nimbara.define_action("work", function(_, other)
  local sum = other and other.balance or 0
  for index = 1, 150000 do sum = sum + math.sin(index) end
end)` });
const players = await cluster.connectClients(...Array.from({ length: PLAYER_COUNT }, (_, index) => `player${index}`));
const operator = await cluster.connectClient("operator", { claims: { privileged: true } });
await Promise.all(players.map((player, index) => teleportPlayer(player, (index % 2 ? 200 : 1700) + index, index % 2 ? 200 : 1700)));
await sleep(3000);
const calibrationStartTime = performance.now();
await Promise.all(Array.from({ length: 60 }, () => requireOk(operator.actions.call("work"))));
const intervalMs = (PLAYER_COUNT * (performance.now() - calibrationStartTime)) / 60 / LOAD_FACTOR / NODE_COUNT;
await sleep(3000);

const [codeCounts, actions, maxWaitsMs] = [{}, [], []];
const startTime = performance.now();
await Promise.all(players.map(async (player, index) => {
  for (let [offsetMs, count] = [(index * intervalMs) / PLAYER_COUNT, index]; offsetMs < DURATION_MS; offsetMs += intervalMs, count++) {
    await sleep(startTime + offsetMs - performance.now());
    const [sendTime, periodIndex] = [performance.now(), Math.floor(offsetMs / 5000)];
    const other = IS_CONTROL ? player : players[Math.floor(Math.random() * PLAYER_COUNT)];
    actions.push(awaitResultCode(player.actions.call("work", count % 4 ? null : other.self.id), 120_000).then((code) => {
      codeCounts[code] = (codeCounts[code] ?? 0) + 1;
      maxWaitsMs[periodIndex] = Math.max(maxWaitsMs[periodIndex] ?? 0, Math.round(performance.now() - sendTime));
    }));
  }
}));
await Promise.all(actions);
console.log(JSON.stringify({ intervalMs, codeCounts, maxWaitsMs }));
// The last period ends as a burst, which is served whole.
expectAtMost("the longest wait in ms of an action from the first 10 s", Math.max(...maxWaitsMs.slice(0, 2)), 10_000);
