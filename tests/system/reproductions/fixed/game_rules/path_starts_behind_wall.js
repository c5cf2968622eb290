// A path starts at the nearest point of the navmesh, even if a wall is between that point and the NPC, and an NPC on a path tests
// no collisions. An NPC that stands 0.1 m from a 5 cm wall of a closed yard, as a wanderer does when it turns, walks through it.
// With --cell it stands in the middle of a closed cell of 1.3 m by 1.3 m. --control puts it in the middle of the yard.
// Variants: --cell
import { IS_CONTROL, callAction, expectEqual, hasOption, sleep } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const isCell = hasOption("--cell") && !IS_CONTROL;
const [min, max] = [50.06, isCell ? 51.36 : 60];
const walls = [makeBox(min - 0.05, min - 0.05, 0, min, max + 0.05, 3), makeBox(max, min - 0.05, 0, max + 0.05, max + 0.05, 3),
  makeBox(min, min - 0.05, 0, max, min, 3), makeBox(min, max, 0, max, max + 0.05, 3)].flat();
const middle = (min + max) / 2;
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...walls], hasNavmesh: true, spawn: [45, 55],
  tables: `[placements.prisoner]\ntype = "npc_pedestrian"\nunique_key = "prisoner"\nposition_m = [${IS_CONTROL || isCell ? middle : min + 0.05}, ${middle}]`,
  script: `nimbara.define_action("call", function(player)
  local is_coming, cause = nimbara.set_destination(nimbara.find_by_key("prisoner"), 5, player)
  return cause or is_coming
end)` });
const client = await cluster.connectClient("ada");
const result = await callAction(client, "call");
await sleep(3000);
const { x, y } = await callAction(client, "locate", "prisoner");
expectEqual(`whether the NPC is inside its walls after set_destination returned ${result}`, Math.min(x, y) > min && Math.max(x, y) < max, true);
