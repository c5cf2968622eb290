// An honest client reports poses at 7.6 m/s on a level. Its only gateway hangs for 1.5 s and continues, so the session is not resumed.
// on_movement_violation runs with too_fast, although the manual exempts "an outage of the servers".
// --control pauses the node.
import { IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ sideM: 1000, triangles: makePlane(0, 0, 1000, 1000, 0),
  script: 'nimbara.on_movement_violation(function(player, violation) nimbara.emit_event("blamed", violation.reason, {character = player}) end)' });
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

for (let round = 0; round < 3; ++round) {
  await sleep(3000);
  reasons = [];
  const name = IS_CONTROL ? "node-0" : "gateway-0";
  cluster.sendSignal(name, "SIGSTOP");
  await sleep(1500);
  cluster.sendSignal(name, "SIGCONT");
  await sleep(2500);
  expectEqual(`the violations of an honest player in outage ${round + 1}`, reasons, []);
}
