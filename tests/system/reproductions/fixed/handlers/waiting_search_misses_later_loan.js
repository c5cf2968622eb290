// A search waits for the slow feed of a distant garage. Meanwhile a player of the same partition keeps painting a car there, and records
// the count. The rerun reads that record, and finds the car with an earlier count. --control omits the delay.
import { IS_CONTROL, callAction, expectAtMost, sleep } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 2,
  tables: `[types.car]\nkind = "vehicle"\nfields.paint_count = { type = "integer", visibility = "public" }
[types.character.fields]\npaint_count = { type = "integer" }`,
  script: `
local GARAGE = {x = 1950, y = 1950}
nimbara.define_action("create", function() return nimbara.create_object("car", {position = GARAGE}) end)
nimbara.define_action("paint", function(player, car)
  car.fields.paint_count = car.fields.paint_count + 1
  player.fields.paint_count = car.fields.paint_count
end)
nimbara.define_action("count_missing_paints", function(_, painter)
  return painter.fields.paint_count - nimbara.find_nearby(GARAGE, 20, {type = "car"})[1].fields.paint_count
end)`,
});
const [painter, reader] = await cluster.connectClients("painter", "reader");
const car = await callAction(painter, "create");
await sleep(1500);
const isSlowLink = (source, target) => source === "node-0" && isReplica(target) && getProcessIndex(target) >= 3;
setRoundTrips((source, target) => (!IS_CONTROL && isSlowLink(source, target) ? 300 : 0));
let isPainting = true;
const painting = (async () => {
  for (; isPainting; await sleep(110)) await callAction(painter, "paint", car);
})();
const missingCounts = [];
for (let round = 0; round < 6; ++round, await sleep(130)) missingCounts.push(await callAction(reader, "count_missing_paints", painter.self.id));
isPainting = false;
await painting;
expectAtMost("the number of recorded paints that a search lacks", Math.max(...missingCounts), 0);
