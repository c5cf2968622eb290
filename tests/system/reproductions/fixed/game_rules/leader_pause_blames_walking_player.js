// Honest clients report poses at 7.6 m/s on a level, in district 1. That shard's leader hangs for 2 s. In about every third such outage
// on_movement_violation runs with too_fast, although the manual exempts "an outage of the servers". --control pauses a follower.
// Takes about 100 s.
import { IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ sideM: 2000, triangles: makePlane(0, 0, 2000, 2000, 0),
  script: 'nimbara.on_movement_violation(function(player, violation) nimbara.emit_event("blamed", violation.reason, {character = player}) end)' },
{ gatewayCount: 2, shardCount: 2, nodeCount: 4 });
let reasons = [];
for (let index = 0; index < 3; ++index) {
  const client = await cluster.connectClient(`player${index}`);
  await callAction(client, "travel", { x: 1100, y: 10 + index });
  let x = client.location.x;
  let reportTime = performance.now();
  client.on("correction", (location) => (x = location.x));
  client.onEvent("blamed", (reason) => reasons.push(reason));
  setInterval(() => {
    const now = performance.now();
    x += (7.6 * client.clockRate * Math.min(now - reportTime, 50)) / 1000;
    reportTime = now;
    client.reportPose({ x, y: 10 + index });
  }, 25);
}
await sleep(3000);
for (let round = 0; round < 14; ++round) {
  reasons = [];
  const leaderName = await cluster.findLeaderName(1);
  const name = IS_CONTROL ? cluster.listReplicaNames(1).find((replicaName) => replicaName !== leaderName) : leaderName;
  cluster.sendSignal(name, "SIGSTOP");
  await sleep(2000);
  cluster.sendSignal(name, "SIGCONT");
  await sleep(4500);
  expectEqual(`the violations of honest players in outage ${round + 1}`, reasons, []);
}
