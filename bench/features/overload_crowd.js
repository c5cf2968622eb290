// The crowd of overload.js. It has its own process, so that its work does not delay the measured players.
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@nimbara/client";

const CLOSED_LOOP_DEPTH = 4;
// Twice the protocol's window. The servers can't tell a longer queue in the client from this one.
const MAX_PENDING_COUNT = 128;
let players = [];

async function connectPlayers({ gateways, tokens }) {
  players = tokens.map((token, index) => ({ client: new Client({ gateways: [gateways[index % gateways.length]], token }), pendingCount: 0 }));
  await Promise.all(players.map(({ client }) => client.ready));
  return {};
}

// Counts the results that arrive after the warmup, and returns when every action has one.
async function runLoad({ actionName, rate, warmupS, measurementS }) {
  const report = { okCount: 0, refusedCount: 0, longestWaitMs: 0 };
  const startTimeMs = performance.now();
  const endTimeMs = startTimeMs + (warmupS + measurementS) * 1000;
  async function sendAction(player) {
    const sendTimeMs = performance.now();
    ++player.pendingCount;
    const { isOk } = await player.client.actions.call(actionName, Math.floor(Math.random() * 1000));
    --player.pendingCount;
    const nowMs = performance.now();
    report.longestWaitMs = Math.max(report.longestWaitMs, nowMs - sendTimeMs);
    if (nowMs >= endTimeMs) return;
    if (nowMs >= startTimeMs + warmupS * 1000) ++report[isOk ? "okCount" : "refusedCount"];
    if (rate === undefined) void sendAction(player);
  }

  if (rate === undefined) for (const player of players) for (let count = 0; count < CLOSED_LOOP_DEPTH; ++count) void sendAction(player);
  for (let offeredCount = 0; performance.now() < endTimeMs; await sleep(20)) {
    for (const dueCount = ((rate ?? 0) * (performance.now() - startTimeMs)) / 1000; offeredCount < dueCount; ++offeredCount) {
      const player = players[Math.floor(Math.random() * players.length)];
      if (player.pendingCount < MAX_PENDING_COUNT) void sendAction(player);
    }
  }
  while (players.some(({ pendingCount }) => pendingCount > 0)) await sleep(100);
  return report;
}

process.on("message", async (command) => process.send(await (command.tokens ? connectPlayers(command) : runLoad(command))));
process.on("disconnect", () => process.exit());
