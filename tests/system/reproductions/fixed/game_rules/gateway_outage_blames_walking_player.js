// Honest clients report poses at 7.6 m/s on a level, and their gateway hangs. They switch to the standby, and on_movement_violation
// runs with too_fast, although the manual exempts "an outage of the servers". With --restart, the only gateway restarts after SIGTERM.
// --control pauses the node instead.
// Variants: --restart
import { IS_CONTROL, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ sideM: 1000, triangles: makePlane(0, 0, 1000, 1000, 0),
  script: 'nimbara.on_movement_violation(function(player, violation) nimbara.emit_event("blamed", violation.reason, {character = player}) end)' },
{ gatewayCount: hasOption("--restart") ? 1 : 2 });
const client = await cluster.connectClient("ada");
if (!hasOption("--restart")) await waitUntil("the client has a standby", () => client.standbyGateway);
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
  const name = IS_CONTROL ? "node-0" : cluster.getGatewayName(client.activeGateway);
  if (hasOption("--restart")) {
    await cluster.stopProcesses(name, "SIGTERM");
    await sleep(500);
    cluster.startProcesses(name);
  } else {
    cluster.sendSignal(name, "SIGSTOP");
    await sleep(2000);
    cluster.sendSignal(name, "SIGCONT");
  }
  await client.confirmMove();
  await sleep(1500);
  expectEqual(`the violations of an honest player in outage ${round + 1}`, reasons, []);
}
