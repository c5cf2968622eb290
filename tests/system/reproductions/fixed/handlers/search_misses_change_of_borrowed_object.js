// An action teleports a car from a distant district to its actor, and is confirmed. The actor's next action finds no car with find_nearby,
// and the actor's search at the former position still has it. The change is in the loan, which a search neither reads nor awaits.
// With --field the first action assigns a public field and records that in the actor; the second reads the record, and its search has the
// former value. No fault; the shards are 100 ms apart. With --control the car starts in the actor's district, so there is no loan.
// Variants: --field
import { IS_CONTROL, callAction, expectEqual, hasOption, sleep } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 2,
  tables: `[types.car]\nkind = "vehicle"\nfields.color = { type = "text", visibility = "public", default = "white" }
[types.character.fields]\ncar_color = { type = "text", default = "white" }`,
  script: `
local GARAGE = {x = ${IS_CONTROL ? 600 : 1800}, y = 50}
nimbara.define_action("create", function() return nimbara.create_object("car", {position = GARAGE}) end)
nimbara.define_action("recall", function(player, car) nimbara.teleport(car, player) end)
nimbara.define_action("paint", function(player, car)
  car.fields.color = "red"
  player.fields.car_color = "red"
end)
nimbara.define_action("search", function(player)
  local recorded_color = player.fields.car_color
  local nearby_cars, garage_cars = nimbara.find_nearby(player, 20, {type = "car"}), nimbara.find_nearby(GARAGE, 20, {type = "car"})
  return {recorded_color = recorded_color, nearby_count = #nearby_cars, garage_count = #garage_cars, found_color = garage_cars[1] and garage_cars[1].fields.color}
end)`,
});
const getShard = (name) => (isReplica(name) ? Math.floor(getProcessIndex(name) / 3) : getProcessIndex(name));
setRoundTrips((source, target) => (!source.startsWith("gateway") && getShard(source) !== getShard(target) ? 100 : 0));
const client = await cluster.connectClient("ada");
const car = await callAction(client, "create");
await sleep(1500);
expectEqual("the number of cars in the garage at first", (await callAction(client, "search")).garage_count, 1);

// The two actions apply in order.
const [, result] = await Promise.all([callAction(client, hasOption("--field") ? "paint" : "recall", car), callAction(client, "search")]);
if (hasOption("--field")) expectEqual("the color in the search of a handler that has read the color red", result.found_color, result.recorded_color);
else expectEqual("the numbers of cars [near the actor, in the garage] after the recall", [result.nearby_count, result.garage_count], [1, 0]);
