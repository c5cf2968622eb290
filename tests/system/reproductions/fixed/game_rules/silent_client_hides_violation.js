// A client stalls its own link for 3 s, and then reports a pose behind a wall. The servers are healthy, and the connection stays the same, but
// the gateway takes the silence for its own stall, so on_movement_violation never runs. --control stalls the link for 1 s.
import assert from "node:assert/strict";
import { IS_CONTROL, ProxyGroup, expectEqual, sleep } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(10.5, 0, 0, 10.7, 50, 5)],
  script: 'nimbara.on_movement_violation(function(player, violation) nimbara.emit_event("blamed", violation.reason, {character = player}) end)' });
const proxies = await ProxyGroup.start(cluster.gateways);
const client = await cluster.connectClient("ada", { gateways: proxies.addresses });
const counts = { correction: 0, connection: 0, violation: 0 };
for (const name of ["correction", "connection"]) client.on(name, () => ++counts[name]);
client.onEvent("blamed", () => ++counts.violation);
for (let count = 0; count < 60; ++count, await sleep(50)) client.reportPose({ x: 10, y: 10 });
const roundCount = 4;
for (let round = 0; round < roundCount; ++round) {
  proxies.stallTraffic();
  await sleep(IS_CONTROL ? 1000 : 3000);
  client.reportPose({ x: 11.5, y: 10 });
  proxies.resumeTraffic();
  await sleep(3000);
}
assert.deepEqual([counts.correction, counts.connection], [roundCount, 0]);
expectEqual("the number of violations", counts.violation, roundCount);
