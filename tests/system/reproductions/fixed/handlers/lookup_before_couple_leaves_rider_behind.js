// A handler teleports a player onto a moving bus, looks up a key, and then couples the two. follow_movement reads the bus's pose
// after the lookup, where nothing is replayed, so it finds no movement and the player rides metres behind the bus. With --chain the
// lookup is last, and the player is coupled to a new trailer that the handler has coupled to the bus. The round trip to the log is
// 100 ms. --control looks the key up first.
// Variants: --chain
import { Cluster, IS_CONTROL, callAction, expectAtMost, findObject, hasOption } from "../../harness/index.js";

const LOOKUP = 'nimbara.transfer_money(player, nimbara.find_by_key("fares"), 2)';
const steps = hasOption("--chain")
  ? ['local trailer = nimbara.create_object("vehicle", {position = bus})', "nimbara.couple(trailer, bus)",
    "nimbara.teleport(player, trailer)", "nimbara.couple(player, trailer)", LOOKUP]
  : ["nimbara.teleport(player, bus)", LOOKUP, "nimbara.couple(player, bus)"];
let proxies;
const cluster = await Cluster.start({
  tables: `[placements]
bus = { type = "npc_vehicle", position_m = [40, 50], route = { speed_mps = 20, waypoints_m = [[1900, 50]] } }
fares = { type = "account", unique_key = "fares" }`,
  script: `
nimbara.define_action("board", function(player, bus)
  ${(IS_CONTROL ? [LOOKUP, ...steps.filter((step) => step !== LOOKUP)] : steps).join("\n  ")}
end)
nimbara.define_action("get_distance", function(player, bus) return nimbara.get_distance(player, bus) end)`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const client = await cluster.connectClient("ada");
const bus = await findObject(client, "npc_vehicle");
proxies.setDelay(50);
await callAction(client, "board", bus.id);
expectAtMost("the distance between the player and the bus in m", await callAction(client, "get_distance", bus.id), 0.1);
