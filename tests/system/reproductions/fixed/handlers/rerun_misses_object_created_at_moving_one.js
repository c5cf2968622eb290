// A handler creates a flare at a moving bus, searches around the bus, and then looks up a key. The rerun creates the flare at the bus's
// present position, but replays the former one for the script. So the search misses the handler's own flare, and the flare, which
// never moves, has two positions in one handler. The round trip to the log is 200 ms. --control looks the key up first.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject } from "../../harness/index.js";

const LOOKUP = 'nimbara.find_by_key("curfew")';
let proxies;
const cluster = await Cluster.start({
  tables: `
[types.flare]
kind = "prop"
[placements]
bus = { type = "npc_vehicle", position_m = [40, 50], route = { speed_mps = 20, waypoints_m = [[1900, 50]] } }`,
  script: `
nimbara.define_action("drop_flare", function(_, bus)
  ${IS_CONTROL ? LOOKUP : ""}
  local flare = nimbara.create_object("flare", {position = bus})
  local flare_count = #nimbara.find_nearby(bus, 0.5, {type = "flare"})
  local x = flare.position.x
  ${IS_CONTROL ? "" : LOOKUP}
  return {flare_count = flare_count, has_moved = flare.position.x ~= x}
end)`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const client = await cluster.connectClient("ada");
const bus = await findObject(client, "npc_vehicle");
proxies.setDelay(100);
expectEqual("the handler's result", { ...(await callAction(client, "drop_flare", bus.id)) }, { flare_count: 1, has_moved: false });
