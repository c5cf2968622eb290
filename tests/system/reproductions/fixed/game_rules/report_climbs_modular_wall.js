// A report may come within 0.1 m of a wall, but the search for ground reaches 0.25 m, into the wall. So the hidden faces between
// the 1.5 m blocks of a sheer wall count as ground, and reports climb over its 12 m. --control makes the same wall of one block.
import { IS_CONTROL, expectAtMost, sleep } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const blocks = IS_CONTROL ? makeBox(11, 0, 0, 12, 200, 12) : Array.from({ length: 8 }, (_, index) => makeBox(11, 0, 1.5 * index, 12, 200, 1.5 * index + 1.5)).flat();
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...blocks] });
const client = await cluster.connectClient("ada");
let maxZ = 0;
for (let index = 0; index < 30; ++index) {
  client.reportPose({ x: 10.88, y: 10, z: Math.min(12, client.location.z + 0.5) });
  await sleep(120);
  maxZ = Math.max(maxZ, client.location.z);
}
expectAtMost("the greatest height in metres beside the sheer wall", maxZ, 1.55);
