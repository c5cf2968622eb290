// After an edit removes a level, a player who stood below z = 0 stays there, although the city's extent starts at the ground, and
// walks under every building and locked door. The level's ground was at z = -0.3, as the demo level's floor is. --control has it at 0.
import { IS_CONTROL, expectAtMost, sleep, waitUntil } from "../../harness/index.js";
import { makeLevelFiles, makePlane, startLevelCity } from "../../harness/levels.js";

const groundZ = IS_CONTROL ? 0 : -0.3;
const tables = "[[buildings]]\narea_m = [15, 0, 20, 20]";
const cluster = await startLevelCity({ triangles: makePlane(0, 0, 200, 200, groundZ), tables });
const client = await cluster.connectClient("ada");
await waitUntil("the player stands on the ground", () => client.location.z < groundZ + 0.01);
await cluster.applyFiles(makeLevelFiles({ tables }));
client.move({ x: 8, y: 0 });
await sleep(2500);
expectAtMost("the player's x after a walk toward the wall at x = 15", client.location.x, 15);
