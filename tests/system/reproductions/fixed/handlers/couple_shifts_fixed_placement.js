// A handler checks that a moving bus is near a fixed point, creates a wheel clamp at that point, couples the bus to it, and then looks up
// a key. In the rerun, couple moves the clamp by as much as the bus has moved, although its position does not derive from the bus's.
// The round trip to the log is 100 ms. --control looks the key up first.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject } from "../../harness/index.js";

const LOOKUP = 'nimbara.transfer_money(player, nimbara.find_by_key("fares"), 2)';
let proxies;
const cluster = await Cluster.start({
  tables: `[placements]
bus = { type = "npc_vehicle", position_m = [40, 50], route = { speed_mps = 20, waypoints_m = [[1900, 50]] } }
fares = { type = "account", unique_key = "fares" }`,
  script: `
nimbara.define_action("clamp", function(player, values)
  ${IS_CONTROL ? LOOKUP : ""}
  local point = {x = values.x, y = 50}
  if nimbara.get_distance(values.bus, point) > 100 then nimbara.refuse("too far") end
  local clamp = nimbara.create_object("prop", {position = point})
  nimbara.couple(values.bus, clamp)
  ${IS_CONTROL ? "" : LOOKUP}
  return clamp
end)
nimbara.define_action("get_x", function(_, object) return object.position.x end)`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const client = await cluster.connectClient("ada");
const bus = await findObject(client, "npc_vehicle");
proxies.setDelay(50);
const x = Math.round(bus.x);
const clamp = await callAction(client, "clamp", { bus: bus.id, x });
expectEqual("the distance in m between the clamp and the position at which the script has created it", (await callAction(client, "get_x", clamp)) - x, 0);
