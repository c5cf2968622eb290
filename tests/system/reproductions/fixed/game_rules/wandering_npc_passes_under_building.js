// NPCs test buildings with a point at their feet, and a building starts at z = 0. Where a level's ground is slightly lower, here
// by 2 cm, wandering NPCs walk through the buildings that stop players. --control has the ground at z = 0.
import { IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const groundZ = IS_CONTROL ? 0 : -0.02;
const placements = Array.from({ length: 10 }, (_, index) =>
  `[placements.npc${index}]\ntype = "npc_pedestrian"\nposition_m = [48, ${45 + index}, ${groundZ}]\nroute = { speed_mps = 6, wander_radius_m = 15 }`);
const cluster = await startLevelCity({ triangles: makePlane(0, 0, 200, 200, groundZ), spawn: [45, 50],
  tables: `[[buildings]]\narea_m = [50, 30, 70, 70]\n${placements.join("\n")}` });
const client = await cluster.connectClient("ada");
const intruderIds = new Set();
for (let sampleIndex = 0; sampleIndex < 80; ++sampleIndex) {
  await sleep(100);
  for (const { id, x, y } of client.objects.values()) if (x > 51 && x < 69 && y > 31 && y < 69) intruderIds.add(id);
}
expectEqual("the number of NPCs that have been over 1 m inside the building", intruderIds.size, 0);
