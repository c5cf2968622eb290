// A gateway has a steady round trip of 320 ms to the log, and nothing fails. A client reports poses behind a wall, and gets corrections, but
// on_movement_violation never runs. --control has a round trip of 120 ms.
import assert from "node:assert/strict";
import { IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

let proxies;
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(10.5, 0, 0, 10.7, 50, 5)],
  script: 'nimbara.on_movement_violation(function(player, violation) nimbara.emit_event("blamed", violation.reason, {character = player}) end)' },
{ configureProcesses: async (city) => (proxies = await city.addProxies("gateway-0", 0)) });
proxies.setDelay(IS_CONTROL ? 60 : 160);
const client = await cluster.connectClient("ada");
const counts = { correction: 0, violation: 0 };
client.on("correction", () => ++counts.correction);
client.onEvent("blamed", () => ++counts.violation);
const roundCount = 3;
for (let round = 0; round < roundCount; ++round) {
  for (let count = 0; count < 60; ++count, await sleep(50)) client.reportPose({ x: 10, y: 10 });
  client.reportPose({ x: 11.5, y: 10 });
  await sleep(1500);
}
assert.equal(counts.correction, roundCount);
expectEqual("the number of violations", counts.violation, roundCount);
