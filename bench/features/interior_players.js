// A worker process of interiors.js. Its first request logs the players in, and its second runs the load.
import { Client } from "@nimbara/client";
import { Random, sleep } from "../../tests/audit/support.js";

const LOGIN_BATCH_SIZE = 100;
const MOVE_RATE = 5; // Per player and second.
const WALKING_SPEED = 0.5;

const clients = [];

async function enterInteriors({ players }) {
  for (let start = 0; start < players.length; start += LOGIN_BATCH_SIZE) {
    await Promise.all(players.slice(start, start + LOGIN_BATCH_SIZE).map(async ({ token, gateway, destination }) => {
      const client = new Client({ gateways: [gateway], token, loginTimeoutMs: 300_000 });
      clients.push(client);
      await client.ready;
      const { code } = await client.actions.call("travel", destination);
      if (code !== "ok") throw new Error(`the travel to instance ${destination.instance} has the result ${code}`);
    }));
  }
  return {};
}

async function runLoad({ seed, actionRate, durationMs }) {
  const random = new Random(seed + 1);
  const inputRate = actionRate + MOVE_RATE;
  const report = { latenciesMs: [], refusedCount: 0, minClockRate: 1, lagsMs: [] };
  const results = [];
  const sendAction = async (client, sendTimeMs) => {
    report.lagsMs.push(performance.now() - sendTimeMs);
    const { code } = await client.actions.call("work");
    report.latenciesMs.push(performance.now() - sendTimeMs);
    report.refusedCount += code === "ok" ? 0 : 1;
    report.minClockRate = Math.min(report.minClockRate, client.clockRate);
  };
  const [startTimeMs, startUsage] = [performance.now(), performance.eventLoopUtilization()];
  for (let timeMs = startTimeMs; timeMs < startTimeMs + durationMs; timeMs -= (1000 * Math.log(1 - random.drawFraction())) / (inputRate * clients.length)) {
    if (timeMs > performance.now()) await sleep(timeMs - performance.now());
    const client = clients[Math.floor(random.drawFraction() * clients.length)];
    if (random.drawFraction() * inputRate < actionRate) {
      results.push(sendAction(client, timeMs));
    } else {
      const heading = 2 * Math.PI * random.drawFraction();
      client.move({ x: WALKING_SPEED * Math.cos(heading), y: WALKING_SPEED * Math.sin(heading) });
    }
  }
  await Promise.all(results);
  return { ...report, utilization: performance.eventLoopUtilization(startUsage).utilization };
}

process.on("disconnect", () => process.exit(0));
process.on("message", async (request) => process.send(await (request.players ? enterInteriors(request) : runLoad(request))));
