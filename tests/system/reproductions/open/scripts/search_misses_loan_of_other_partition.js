// A handler assigns a public field of a borrowed car, and records that in its actor. A handler of a third district reads the record, and
// its search still has the former value, because the loan is on its way back. --control waits for that return.
import { IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 3,
  tables: `[types.car]\nkind = "vehicle"\nfields.color = { type = "text", visibility = "public", default = "white" }
[types.character.fields]\ncar_color = { type = "text", default = "white" }`,
  script: `
local GARAGE = {x = 1950, y = 1950}
nimbara.define_action("create", function() return nimbara.create_object("car", {position = GARAGE}) end)
nimbara.define_action("paint", function(player, request)
  request.car.fields.color = request.color
  player.fields.car_color = request.color
end)
nimbara.define_action("search", function(_, painter)
  return {recorded_color = painter.fields.car_color, found_color = nimbara.find_nearby(GARAGE, 20, {type = "car"})[1].fields.color}
end)`,
});
const [painter, reader] = await cluster.connectClients("painter", "reader");
await teleportPlayer(reader, 1000, 1000);
const car = await callAction(painter, "create");
await sleep(1500);
await callAction(reader, "search", painter.self.id);
const getShard = (name) => Math.floor(getProcessIndex(name) / 3);
setRoundTrips((source, target) => (isReplica(source) && isReplica(target) && getShard(source) * getShard(target) === 0 && getShard(source) + getShard(target) === 2 ? 600 : 0));
for (const color of ["red", "green", "blue"]) {
  await callAction(painter, "paint", { car, color });
  if (IS_CONTROL) await sleep(2000);
  const result = await callAction(reader, "search", painter.self.id);
  expectEqual("the color in the search of a handler that has read the new one", result.found_color, result.recorded_color);
}
