// An NPC with a coupled object drops a waypoint whenever that object touches a building, but its route stays a navmesh path, which
// is never tested against the level. An escort whose prisoner walks 1 m beside it skips the detour, and both pass through a wall
// of the level. --control couples the prisoner at the escort's own position.
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

// The level's wall is at x = 50, from y = 0 to y = 60. The kiosk is on the way to its end.
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...makeBox(49.5, 0, 0, 50.5, 60, 4)], hasNavmesh: true,
  tables: '[[buildings]]\narea_m = [42, 46, 47.5, 48]\n[placements.escort]\ntype = "npc_pedestrian"\nunique_key = "escort"\nposition_m = [48, 40]',
  script: `nimbara.define_action("arrest", function(player)
  local escort = nimbara.find_by_key("escort")
  nimbara.couple(player, escort)
  return nimbara.set_destination(escort, 8, { x = 55, y = 40 })
end)` });
const client = await cluster.connectClient("ada");
await teleportPlayer(client, IS_CONTROL ? 48 : 46.5, 40);
const crossingYs = [];
let previous = client.location;
client.on("frame", () => {
  if (previous.x < 50 !== client.location.x < 50 && Math.max(previous.y, client.location.y) < 58) crossingYs.push(Math.round(previous.y));
  previous = client.location;
});
assert.equal(await callAction(client, "arrest"), true);
await sleep(7000);
expectEqual("the y coordinates at which the prisoner has passed through the wall", crossingYs, []);
