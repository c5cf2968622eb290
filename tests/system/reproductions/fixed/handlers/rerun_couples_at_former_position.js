// A handler teleports a player onto a moving bus, couples the two, and then looks up a key. Its rerun teleports to the bus's position
// of the first run, but couples to the present one, so the player rides metres behind the bus. The round trip
// to the log is 100 ms. --control looks the key up first.
import { Cluster, IS_CONTROL, callAction, expectAtMost, findObject } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({
  tables: `[placements]
bus = { type = "npc_vehicle", position_m = [40, 50], route = { speed_mps = 20, waypoints_m = [[1900, 50]] } }
fares = { type = "account", unique_key = "fares" }`,
  script: `
nimbara.define_action("board", function(player, bus)
  local fares = ${IS_CONTROL ? 'nimbara.find_by_key("fares")' : "nil"}
  nimbara.teleport(player, bus)
  nimbara.couple(player, bus)
  nimbara.transfer_money(player, fares or nimbara.find_by_key("fares"), 2)
end)
nimbara.define_action("get_distance", function(player, bus) return nimbara.get_distance(player, bus) end)`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const client = await cluster.connectClient("ada");
const bus = await findObject(client, "npc_vehicle");
proxies.setDelay(50);
await callAction(client, "board", bus.id);
expectAtMost("the distance between the player and the bus in m", await callAction(client, "get_distance", bus.id), 0.1);
