// A handler assigns a public field of a borrowed car, and records that in its actor. A handler of a third district reads the record, and
// its search still has the former value, because the loan is on its way back. --control waits for that return. With --move, the
// handler teleports the car into the radius, and then deletes it.
// Variants: --move
import { IS_CONTROL, callAction, expectEqual, hasOption, sleep, teleportPlayer } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 3,
  tables: `[types.car]\nkind = "vehicle"\nfields.color = { type = "text", visibility = "public", default = "white" }
[types.character.fields]\ncar_color = { type = "text", default = "white" }\ncar_count = { type = "integer" }`,
  script: `
local GARAGE = {x = 1950, y = 1950}
nimbara.define_action("create", function() return nimbara.create_object("car", {position = GARAGE}) end)
nimbara.define_action("paint", function(player, request)
  request.car.fields.color = request.color
  player.fields.car_color = request.color
end)
local YARD = {x = 1950, y = 1700}
nimbara.define_action("move", function(player, request)
  if request.is_deleted then nimbara.delete_object(request.car) else nimbara.teleport(request.car, YARD) end
  player.fields.car_count = request.is_deleted and 0 or 1
end)
nimbara.define_action("count", function(_, mover)
  return {recorded_count = mover.fields.car_count, found_count = #nimbara.find_nearby(YARD, 20, {type = "car"})}
end)
nimbara.define_action("search", function(_, painter)
  return {recorded_color = painter.fields.car_color, found_color = nimbara.find_nearby(GARAGE, 20, {type = "car"})[1].fields.color}
end)`,
});
const [painter, reader] = await cluster.connectClients("painter", "reader");
await teleportPlayer(reader, 1000, 1000);
const car = await callAction(painter, "create");
await sleep(1500);
await callAction(reader, hasOption("--move") ? "count" : "search", painter.self.id);
const getShard = (name) => Math.floor(getProcessIndex(name) / 3);
setRoundTrips((source, target) => (isReplica(source) && isReplica(target) && getShard(source) * getShard(target) === 0 && getShard(source) + getShard(target) === 2 ? 600 : 0));
for (const isDeleted of hasOption("--move") ? [false, true] : []) {
  await callAction(painter, "move", { car, is_deleted: isDeleted });
  if (IS_CONTROL) await sleep(2000);
  const result = await callAction(reader, "count", painter.self.id);
  expectEqual("the number of cars in the search of a handler that has read the new one", result.found_count, result.recorded_count);
}
for (const color of hasOption("--move") ? [] : ["red", "green", "blue"]) {
  await callAction(painter, "paint", { car, color });
  if (IS_CONTROL) await sleep(2000);
  const result = await callAction(reader, "search", painter.self.id);
  expectEqual("the color in the search of a handler that has read the new one", result.found_color, result.recorded_color);
}
