// A handler reads the position of a player who rides a moving bus, and looks up a key. It then creates a trailer at the bus, and couples
// the two. That placement used the bus's present pose, but couple adds the player's replay offset, so the trailer rides ahead of the bus.
// With --boarding the handler reads the bus's position, and after the lookup boards the player and couples a new prop to the player.
// The round trip to the log is 100 ms. --control looks the key up first.
// Variants: --boarding
import { Cluster, IS_CONTROL, callAction, expectAtMost, findObject, hasOption } from "../../harness/index.js";

const LOOKUP = 'nimbara.transfer_money(player, nimbara.find_by_key("fares"), 2)';
const [read, placement] = hasOption("--boarding")
  ? ["local stop = bus.position", `nimbara.teleport(player, stop)
  nimbara.couple(player, bus)
  local object = nimbara.create_object("prop", {position = player})
  nimbara.couple(object, player)`]
  : ['if player.position.x > 1800 then nimbara.refuse("outside the city") end', `local object = nimbara.create_object("vehicle", {position = bus})
  nimbara.couple(object, bus)`];
let proxies;
const cluster = await Cluster.start({
  tables: `[placements]
bus = { type = "npc_vehicle", position_m = [40, 50], route = { speed_mps = 20, waypoints_m = [[1900, 50]] } }
fares = { type = "account", unique_key = "fares" }`,
  script: `
nimbara.define_action("board", function(player, bus)
  nimbara.teleport(player, bus)
  nimbara.couple(player, bus)
end)
nimbara.define_action("buy", function(player, bus)
  ${(IS_CONTROL ? [LOOKUP, read] : [read, LOOKUP]).join("\n  ")}
  ${placement}
  return object
end)
nimbara.define_action("get_distance", function(player, object) return nimbara.get_distance(player, object) end)`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const client = await cluster.connectClient("ada");
const bus = await findObject(client, "npc_vehicle");
if (!hasOption("--boarding")) await callAction(client, "board", bus.id);
proxies.setDelay(50);
const object = await callAction(client, "buy", bus.id);
expectAtMost("the distance between the new object and the player in m", await callAction(client, "get_distance", object), 0.1);
