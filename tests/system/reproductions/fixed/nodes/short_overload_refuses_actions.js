// 40 players send actions within their rate, which take the node about 4 s in total and so could all have their effect within
// 5 s. Those that have waited 2.5 s end as `rate_limited` instead. --control sends about 1.5 s of work.
// Needs an idle machine.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ script: `
nimbara.define_action("compute", function()
  local sum = 0
  for index = 1, 100000 do sum = sum + math.sin(index) end
  return sum
end)` });
const players = await cluster.connectClients(...Array.from({ length: 40 }, (_, index) => `player${index}`));
await Promise.all(players.map((player) => callAction(player, "compute")));
const sendActions = (count) => Promise.all(Array.from({ length: count }, (_, index) => awaitResultCode(players[index % 40].actions.call("compute"))));
const startTime = performance.now();
await sendActions(120);
const actionDurationMs = (performance.now() - startTime) / 120;
const actionCount = Math.round((IS_CONTROL ? 1500 : 4000) / actionDurationMs);
const codes = await sendActions(actionCount);
console.log({ actionDurationMs, actionCount });
expectEqual("the number of refused actions", codes.filter((code) => code !== "ok").length, 0);
