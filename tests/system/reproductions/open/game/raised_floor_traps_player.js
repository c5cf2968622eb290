// A player who is over 0.75 m below the floor of a replaced level can't walk or jump any more, also after a new login. Each
// substep lifts the capsule to the floor, and is then rejected because that crosses the ground's triangles. The edit fills a pit
// that is 2 m deep. --control makes the pit 0.6 m deep.
import { IS_CONTROL, expectAtMost, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { makeGlb, makePlane, startLevelCity } from "../../harness/levels.js";

const pitZ = IS_CONTROL ? -0.6 : -2;
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 50, 200, 0), ...makePlane(50, 0, 200, 200, pitZ)] });
let client = await cluster.connectClient("ada");
await teleportPlayer(client, 60, 10);
await waitUntil("the player is in the pit", () => client.location.z < pitZ + 0.01);
await client.logout();
await cluster.applyFiles({ "map/city.glb": makeGlb(makePlane(0, 0, 200, 200, 0)) });
client = await cluster.connectClient("ada");
let maxDistance = 0;
for (const [x, y] of [[5, 0], [0, 5], [-5, 0], [0, -5]]) {
  client.move({ x, y });
  client.jump();
  await sleep(1000);
  maxDistance = Math.max(maxDistance, Math.hypot(client.location.x - 60, client.location.y - 10));
}
expectAtMost(`the distance in metres that is missing from a walk of 5 m (z is ${client.location.z})`, 5 - maxDistance, 3);
