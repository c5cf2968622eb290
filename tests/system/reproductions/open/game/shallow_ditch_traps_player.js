// A body that is wedged between two slopes above 45° stands still, but may not jump. A player who walks into a V-shaped ditch, 0.8 m
// deep with banks of 50°, never leaves it, although a jump is 1.03 m high. --control gives the ditch vertical banks and a flat bed.
import { IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, makeRamp, startLevelCity } from "../../harness/levels.js";

const [WEST, MIDDLE, EAST, BED_Z] = [12, 12.67, 13.34, -0.8];
const ditch = IS_CONTROL ? makePlane(WEST, 0, EAST, 200, BED_Z) : [...makeRamp(WEST, 0, MIDDLE, 200, 0, BED_Z), ...makeRamp(MIDDLE, 0, EAST, 200, BED_Z, 0)];
const cluster = await startLevelCity({ triangles: [...makeBox(0, 0, -2, WEST, 200, 0), ...makeBox(EAST, 0, -2, 200, 200, 0), ...ditch] });
const client = await cluster.connectClient("ada");
client.move({ x: 1.4, y: 0 });
await waitUntil("the player is in the ditch", () => client.location.z < -0.6);
const isOutside = () => client.location.z > -0.01 && (client.location.x < WEST || client.location.x > EAST);
for (let attempt = 0; attempt < 16 && !isOutside(); ++attempt) {
  const angle = attempt * Math.PI / 4;
  client.move({ x: 8 * Math.cos(angle), y: 8 * Math.sin(angle) });
  for (let index = 0; index < 4; ++index) {
    client.jump();
    await sleep(200);
  }
}
expectEqual("whether the player has left the ditch after running and jumping in 8 directions", isOutside(), true);
