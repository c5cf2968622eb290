// A body that overlaps a surface is stopped only by a ray: at 0.75 m for a velocity move, and at 0.8 m for a report. A player crawls
// by reports under a sloping roof, walks on by a velocity move until the roof is between those heights, and reports a position on
// top of it. --control omits the velocity move.
import { IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { makePlane, makeRamp, startLevelCity } from "../../harness/levels.js";

// The roof spans the city from south to north, and meets the ground at x = 30.
const getRoofZ = (x) => 0.3 * (30 - x);
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...makeRamp(0, 0, 30, 200, getRoofZ(0), 0)], spawn: [22, 10] });
const client = await cluster.connectClient("ada");
await waitUntil("the player has crawled to x = 26", () => client.reportPose({ x: Math.min(client.location.x + 0.5, 26), y: 10 }) && client.location.x === 26);
if (!IS_CONTROL) {
  client.move({ x: 0.5, y: 0 });
  await sleep(4000);
}
const { x } = client.location;
for (let index = 0; index < 5; ++index) {
  client.reportPose({ x, y: 10, z: getRoofZ(x) });
  await sleep(100);
}
client.move({ x: -3, y: 0 });
await sleep(2000);
expectEqual(`whether the player stands on the roof (x is ${client.location.x.toFixed(1)}, z is ${client.location.z.toFixed(1)})`, client.location.z > 1, false);
