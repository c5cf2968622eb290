// An NPC without health stops its whole group, as if it were frozen. A player who carries a dead NPC can't walk, and with
// --tow a driver who tows a wrecked NPC vehicle can't drive. --control leaves the NPC 1 health.
// Variants: --tow
import { Cluster, IS_CONTROL, callAction, expectAtMost, findObject, hasOption, requireOk, sleep } from "../../harness/index.js";

const isTow = hasOption("--tow");
const cluster = await Cluster.start({ tables: `[placements.npc]\ntype = "${isTow ? "npc_vehicle" : "npc_pedestrian"}"\nunique_key = "npc"\nposition_m = [48, 50]
[placements.truck]\ntype = "vehicle"\nposition_m = [52, 50]`, script: `
nimbara.define_action("pick_up", function(player, damage)
  local npc = nimbara.find_by_key("npc")
  nimbara.change_health(npc, -damage)
  nimbara.couple(npc, player.parent or player)
end)` });
const client = await cluster.connectClient("ada");
if (isTow) await requireOk(client.actions.mount(await findObject(client, "player_vehicle")));
await callAction(client, "pick_up", IS_CONTROL ? 99 : 100);
const startX = client.location.x;
client.move({ x: 5, y: 0 });
await sleep(3000);
expectAtMost("the distance in metres that is missing from 15 m after 3 s at 5 m/s", 15 - (client.location.x - startX), 10);
