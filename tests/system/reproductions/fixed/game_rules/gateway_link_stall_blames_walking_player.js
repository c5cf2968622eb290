// An honest client reports poses at 7.6 m/s on a level. Its gateway is cut off from the log for 0.5 s, and the client's own link is healthy.
// on_movement_violation runs with too_fast, although the manual exempts "an outage of the servers". With --replicas all replicas hang
// for 0.5 s instead, as on one paused host. --control pauses the gateway for as long.
// Variants: --replicas
import { IS_CONTROL, expectEqual, hasOption, sleep } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

let proxies;
const cluster = await startLevelCity({ sideM: 1000, triangles: makePlane(0, 0, 1000, 1000, 0),
  script: 'nimbara.on_movement_violation(function(player, violation) nimbara.emit_event("blamed", violation.reason, {character = player}) end)' },
{ configureProcesses: async (city) => (proxies = await city.addProxies("gateway-0", 0)) });
const client = await cluster.connectClient("ada");
let reasons = [];
let x = client.location.x;
let reportTime = performance.now();
client.on("correction", (location) => (x = location.x));
client.onEvent("blamed", (reason) => reasons.push(reason));
setInterval(() => {
  const now = performance.now();
  x += (7.6 * client.clockRate * Math.min(now - reportTime, 50)) / 1000;
  reportTime = now;
  client.reportPose({ x, y: 10 });
}, 25);

const pausedNames = IS_CONTROL ? "gateway-0" : hasOption("--replicas") && cluster.listReplicaNames(0);
for (let round = 0; round < 6; ++round) {
  await sleep(2000);
  reasons = [];
  if (pausedNames) cluster.sendSignal(pausedNames, "SIGSTOP");
  else proxies.stallTraffic();
  await sleep(500);
  if (pausedNames) cluster.sendSignal(pausedNames, "SIGCONT");
  else proxies.resumeTraffic();
  await sleep(2500);
  expectEqual(`the violations of an honest player in outage ${round + 1}`, reasons, []);
}
