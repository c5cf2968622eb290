// In a city of two shards whose servers have a round trip of 200 ms, a leader pauses and another replica takes over. No
// replica has restarted. A player who stands still gets the gap flag instead of the area events around that failover.
// --control has a round trip of 40 ms.
// Takes about 80 s.
// Needs an idle machine.
import { IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({ shardCount: 2, tables: '[types.character]\nfields.count = { type = "integer" }', script: `
nimbara.define_action("start", function(player) nimbara.set_timer(player, "ring", 0, {interval = 0.1}) end)
nimbara.on_timer("ring", function(player)
  player.fields.count = player.fields.count + 1
  nimbara.emit_event("ring", player.fields.count, {near = player})
end)` });
const client = await cluster.connectClient("ada");
setRoundTrips(() => (IS_CONTROL ? 40 : 200));
await sleep(5000);
const numbers = [];
let hasEventGap = false;
client.onEvent("ring", (number) => numbers.push(number));
client.on("eventGap", () => (hasEventGap = true));
await callAction(client, "start");

for (let round = 0; round < 6; ++round) {
  await sleep(3000);
  const leaderName = await cluster.findLeaderName(0);
  cluster.sendSignal(leaderName, "SIGSTOP");
  await sleep(4000);
  cluster.sendSignal(leaderName, "SIGCONT");
  const receivedCount = numbers.length;
  await waitUntil("further events arrive", () => numbers.length > receivedCount + 20);
  expectEqual(`the number of lost events after failover ${round}, with hasEventGap ${hasEventGap},`, numbers.at(-1) - numbers.length, 0);
}
expectEqual("the gap flag", hasEventGap, false);
