// An edit's placements are simulated before the node has loaded the edit's level. A car that is placed on the new level's ground
// at z = 3 falls on the old level, and ends under that ground. With --npc the city has no level before the edit, and wandering
// NPCs leave the closed yard in which they are placed. --control applies the level first, and the placements afterwards.
// Variants: --npc
import { IS_CONTROL, callAction, expectEqual, hasOption, sleep } from "../../harness/index.js";
import { makeBox, makeDenseGround, makeLevelFiles, makePlane, startLevelCity } from "../../harness/levels.js";

const isNpc = hasOption("--npc");
const cluster = await startLevelCity({ triangles: isNpc ? undefined : makePlane(0, 0, 200, 200, 0) });
const client = await cluster.connectClient("ada");
const yard = [makeBox(47, 47, 3, 48, 53, 6), makeBox(52, 47, 3, 53, 53, 6), makeBox(47, 47, 3, 53, 48, 6), makeBox(47, 52, 3, 53, 53, 6)].flat();
const triangles = [...makeDenseGround(3), ...yard];
const keys = isNpc ? Array.from({ length: 10 }, (_, index) => `npc${index}`) : ["car"];
const tables = keys.map((key) => `[placements.${key}]\nunique_key = "${key}"\nposition_m = [50, 50, 3]\n` +
  (isNpc ? 'type = "npc_pedestrian"\nroute = { speed_mps = 4, wander_radius_m = 30 }' : 'type = "vehicle"')).join("\n");
if (IS_CONTROL) await cluster.applyFiles(makeLevelFiles({ triangles }));
await cluster.applyFiles(makeLevelFiles({ triangles, tables }));
await sleep(2000);
const positions = await Promise.all(keys.map((key) => callAction(client, "locate", key)));
const isInYard = ({ x, y, z }) => Math.abs(x - 50) <= 2 && Math.abs(y - 50) <= 2 && Math.abs(z - 3) < 0.2;
expectEqual("the positions that are not on the yard's ground", positions.filter((position) => !isInYard(position)).map(({ x, y, z }) => [x, y, z].map(Math.round)), []);
