// Measures the longest wait of an action across each of three restarts of `nimbara up`. The city is that of
// `init --demo`, with BOT_COUNT bots and 10 measuring players whose tokens have expired.
// Usage: BOT_COUNT=1000 node tests/system/reproductions/run.js scenarios/stalls/restart_up.js
import { spawn } from "node:child_process";
import { Client } from "@nimbara/client";
import { Cluster, EXECUTABLE, expectAtMost, sleep } from "../../tests/system/reproductions/harness/index.js";
import { LocalCity } from "../../tests/system/typescript/local_city.js";

const city = new LocalCity();
await city.start({ initOptions: ["--demo"] });
const bots = spawn(`${EXECUTABLE}-bench`, ["demo-bots", city.directory, "--count", process.env.BOT_COUNT ?? "1000"], { stdio: "ignore" });
process.prependListener("exit", () => bots.kill("SIGKILL"));
const clients = Array.from({ length: 10 }, (_, index) => new Client({
  gateways: city.gateways,
  token: Cluster.prototype.makeToken.call(city, `player-${index}`, { exp: Math.floor(Date.now() / 1000) + 10 }),
}));
await Promise.all(clients.map((client) => client.ready));
let longestWaitMs = 0;
setInterval(() => clients.forEach(async (client) => {
  const sendTime = performance.now();
  await client.actions.dismount();
  longestWaitMs = Math.max(longestWaitMs, performance.now() - sendTime);
}), 150);
await sleep(20_000);
const stallsMs = [];
for (let count = 0; count < 3; ++count) {
  longestWaitMs = 0;
  await city.stopProcesses("up", "SIGTERM");
  city.startProcesses("up");
  await sleep(10_000);
  await Promise.all(clients.map((client) => client.actions.dismount()));
  stallsMs.push(Math.round(longestWaitMs));
}
console.log(`The longest waits were ${stallsMs.join(", ")} ms`);
expectAtMost("the longest wait in ms", Math.max(...stallsMs), 2000);
