// The delay between two calls of on_movement_violation ends when the world clock begins a second, not a second after the call. So
// refusals that last 0.4 s can call it twice, which a script takes for a repeated violation. --control sends one refused report.
import { IS_CONTROL, callAction, expectAtMost, sleep } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ triangles: makePlane(0, 0, 200, 200, 0), tables: '[types.character.fields]\ncall_count = { type = "integer" }', script: `
nimbara.on_movement_violation(function(player) player.fields.call_count = player.fields.call_count + 1 end)
nimbara.define_action("take_count", function(player)
  local count = player.fields.call_count
  player.fields.call_count = 0
  return count
end)` });
const client = await cluster.connectClient("ada");
let maxCallCount = 0;
for (let round = 0; round < 10 && maxCallCount < 2; ++round) {
  for (let index = 0; index < (IS_CONTROL ? 1 : 8); ++index) {
    client.reportPose({ x: 100, y: 10 });
    await sleep(50);
  }
  await sleep(1300);
  maxCallCount = Math.max(maxCallCount, await callAction(client, "take_count"));
}
expectAtMost("the number of calls for refusals within 0.4 s", maxCallCount, 1);
