// If a door closes within 0.1 m of a player, the validator tests only a line without width for as long as the reports keep that
// overlap. The player slides along the locked door, and leaves the cell through the 2 cm gap between the door and the wall.
// --control stands 0.3 m from the door when it closes, and sends the same reports.
import { IS_CONTROL, callAction, expectAtMost, sleep } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

// The wall at x = 50 has a doorway of 1.04 m. The door's box is x = 49.5 to 50.5, y = 49.5 to 50.5.
const triangles = [makePlane(0, 0, 200, 200, 0), makeBox(49.9, 0, 0, 50.1, 49.48, 5), makeBox(49.9, 50.52, 0, 50.1, 200, 5)].flat();
const cluster = await startLevelCity({ triangles, spawn: [49.2, 50],
  tables: '[placements.door]\ntype = "door"\nunique_key = "door"\nposition_m = [50, 50]\nis_open = true',
  script: 'nimbara.define_action("lock_cell", function() nimbara.find_by_key("door").is_locked = true end)' });
const [prisoner, guard] = await cluster.connectClients("ada", "bob");
async function reportPosition(x, y) {
  prisoner.reportPose({ x, y });
  await sleep(250);
}
await reportPosition(IS_CONTROL ? 49.2 : 49.45, 50);
await callAction(guard, "lock_cell");
for (const [x, y] of [[49.45, 50], [49.45, 49.49], [50.55, 49.49], [52, 49.49]]) await reportPosition(x, y);
expectAtMost("the prisoner's x, with the locked door at x = 50", prisoner.location.x, 50);
