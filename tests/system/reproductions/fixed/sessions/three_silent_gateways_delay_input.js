// Three adjacent gateways of eight become silent together. Clients that lose both of their connections, and then dial the
// third gateway, get no result for over 5 s. --control silences one gateway.
// Takes about 180 s.
import { Cluster, IS_CONTROL, expectAtMost, sleep, teleportPlayer } from "../../harness/index.js";
import { trackInputDelay } from "../../harness/measurements.js";

const cluster = await Cluster.start({
  gatewayCount: 8,
  configureProcesses: ({ commandLines, gateways }) =>
    gateways.forEach((address, index) => commandLines.get(`gateway-${index}`).push("--advertise", address)),
});
const players = await cluster.connectClients(...Array.from({ length: 64 }, (_, index) => `player${index}`));
await Promise.all(players.map((player, index) => teleportPlayer(player, 120 + 250 * (index % 8), 120 + 250 * (index >> 3))));
await sleep(8000);
const delayGetters = players.map(trackInputDelay);
let maxDelayMs = 0;
// A client's choice of the third gateway is random, so the fault repeats until one dials a silent one.
for (let first = 0; first < (IS_CONTROL ? 6 : 24) && maxDelayMs <= 5000; first += 3) {
  const names = Array.from({ length: IS_CONTROL ? 1 : 3 }, (_, index) => `gateway-${(first + index) % 8}`);
  cluster.sendSignal(names, "SIGSTOP");
  await sleep(12_000);
  maxDelayMs = Math.max(maxDelayMs, ...delayGetters.map((getMaxDelayMs) => getMaxDelayMs()));
  cluster.sendSignal(names, "SIGCONT");
  await sleep(8000);
}
console.log({ maxDelayMs });
expectAtMost("the longest wait of an action in ms", maxDelayMs, 5000);
