// An honest client reports poses at 7.6 m/s on a level. The log's messages to its node stall for 0.4 s, too briefly for a takeover.
// on_movement_violation runs with too_fast, although the manual exempts an outage of the servers. --control omits the stalls.
import { IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

let proxies;
const cluster = await startLevelCity({ sideM: 1000, triangles: makePlane(0, 0, 1000, 1000, 0),
  script: 'nimbara.on_movement_violation(function(player, violation) nimbara.emit_event("blamed", violation.reason, {character = player}) end)' },
{ configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)) });
const client = await cluster.connectClient("ada");
const reasons = [];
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

await sleep(2500);
for (let round = 0; round < (IS_CONTROL ? 1 : 4); ++round) {
  for (const address of IS_CONTROL ? [] : proxies.addresses) proxies.stallDownlink(address);
  await sleep(400);
  proxies.resumeTraffic();
  await sleep(2500);
}
expectEqual("the violations of an honest player", reasons, []);
