// Without a fault, two NPC vehicles of one shard drive east at the same speed, and all servers have a round trip of 150 ms.
// The second one crosses the border of two partitions, and loses about six steps in its handoff, so it falls behind.
// --control has a round trip of 20 ms.
// Needs an idle machine.
import { IS_CONTROL, callAction, expectAtMost, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const STEP_LENGTH_M = 0.25;
const { cluster, setRoundTrips } = await startProxiedCluster({ nodeCount: 2, script: `
nimbara.define_action("create_car", function(_, position) return nimbara.create_object("npc_vehicle", {position = position}) end)
nimbara.define_action("start_cars", function(player, cars)
  for _, car in ipairs(cars) do nimbara.send_message(player, car, "start") end
end)
nimbara.on_message("start", function(car) nimbara.set_route(car, 5, {{x = 1900, y = car.position.y}}) end)` });
const client = await cluster.connectClient("ada");
await waitUntil("the partitions meet at x = 1000", async () => (await cluster.fetchStatus()).partitions.some(({ partition }) => partition.area.max_x === 1000 * 4096));
await teleportPlayer(client, 1014, 500);
setRoundTrips(() => (IS_CONTROL ? 20 : 150));
await sleep(5000);

// A group is handed off at x = 1016. A stall of a busy machine loses steps too, so the median counts.
const lostStepCounts = [];
for (let round = 0; round < 5; ++round) {
  const ids = [await callAction(client, "create_car", { x: 1020, y: 500 }), await callAction(client, "create_car", { x: 1004, y: 500 })];
  await sleep(2000);
  await callAction(client, "start_cars", ids);
  const measureMedianGap = async (minX, maxX) => {
    const gaps = [];
    for (let leader, follower; [leader, follower] = ids.map((id) => client.objects.get(id)), follower.x < maxX; await sleep(10)) {
      if (follower.x > minX) gaps.push(leader.x - follower.x);
    }
    return gaps.sort((first, second) => first - second)[gaps.length >> 1];
  };
  const gapBefore = await measureMedianGap(1009, 1015);
  lostStepCounts.push(Math.round(((await measureMedianGap(1022, 1027)) - gapBefore) / STEP_LENGTH_M));
}
console.log(`Lost steps by round: ${lostStepCounts}`);
expectAtMost("the median number of steps that a handoff has lost", lostStepCounts.sort((first, second) => first - second)[2], 2);
