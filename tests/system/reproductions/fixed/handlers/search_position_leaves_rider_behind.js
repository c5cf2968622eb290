// A handler checks a moving bus's distance, teleports the player to the `position` of the bus's search entry, couples the two, and looks
// up a key. The rerun replays that position, but couple knows no offset for it, so the player rides metres behind the bus.
// The round trip to the log is 100 ms. --control looks the key up first.
import { Cluster, IS_CONTROL, callAction, expectAtMost, findObject } from "../../harness/index.js";

const LOOKUP = 'nimbara.transfer_money(player, nimbara.find_by_key("fares"), 2)';
let proxies;
const cluster = await Cluster.start({
  tables: `[placements]
bus = { type = "npc_vehicle", position_m = [40, 50], route = { speed_mps = 20, waypoints_m = [[1900, 50]] } }
fares = { type = "account", unique_key = "fares" }`,
  script: `
nimbara.define_action("board", function(player, bus)
  ${IS_CONTROL ? LOOKUP : ""}
  if nimbara.get_distance(player, bus) > 120 then nimbara.refuse("too far") end
  local entry = nimbara.find_nearby(player, 120)[1]
  nimbara.teleport(player, entry.position)
  nimbara.couple(player, entry.object)
  ${IS_CONTROL ? "" : LOOKUP}
end)
nimbara.define_action("get_distance", function(player, bus) return nimbara.get_distance(player, bus) end)`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const client = await cluster.connectClient("ada");
const bus = await findObject(client, "npc_vehicle");
proxies.setDelay(50);
await callAction(client, "board", bus.id);
expectAtMost("the distance between the player and the bus in m", await callAction(client, "get_distance", bus.id), 0.1);
