// An NPC turns up to one step before a waypoint. Beside a corner the next leg then hits the building, so it drops a
// waypoint although no leg of its route is obstructed, and stops. --control moves the building 2 m west.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `[[buildings]]\narea_m = [60, 51, ${IS_CONTROL ? 68 : 70}, 70]`, script: `
nimbara.define_action("start_route", function(player)
  nimbara.set_route(nimbara.create_object("npc_vehicle", {position = player}), 30, {{x = 70.9, y = 50}, {x = 70.9, y = 90}})
end)` });
const client = await cluster.connectClient("ada");
await callAction(client, "start_route");
const npc = await findObject(client, "npc_vehicle");
await pollCondition(() => npc.y === 90, 10_000);
expectEqual("the NPC's final y", npc.y, 90);
