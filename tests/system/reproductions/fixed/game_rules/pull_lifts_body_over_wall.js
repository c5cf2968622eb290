// On a level, grapple and mount pull a body up any height. A prisoner stands in a yard whose solid walls are 4 m high, and a visitor on
// the wall grapples it. With --mount a single player on the street mounts a car on a roof that is 6 m high. With --gap that car is
// on a roof of the same height, across a street that is 8 m wide. All clients are honest.
// --control leaves out the pull: the player runs and jumps toward the same position.
// Variants: --mount --gap
import { IS_CONTROL, callAction, expectAtMost, hasOption, sleep } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const walls = [[17, 8, 18, 12], [17, 7, 25, 8], [17, 12, 25, 13], [24, 8, 25, 12]].flatMap(([minX, minY, maxX, maxY]) => makeBox(minX, minY, 0, maxX, maxY, 4));
const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...walls, ...makeBox(50, 40, 0, 70, 60, 6), ...makeBox(78, 40, 0, 90, 60, 6)],
  tables: `[placements]\ncar = { type = "vehicle", unique_key = "car", position_m = [${hasOption("--gap") ? 69.5 : 50.5}, 50, 6] }`,
});
const [player, visitor] = await cluster.connectClients("player", "visitor");
const usesCar = hasOption("--mount") || hasOption("--gap");
await callAction(player, "travel", hasOption("--gap") ? { x: 78.5, y: 50, z: 6 } : usesCar ? { x: 45, y: 50 } : { x: 20, y: 10 });
await callAction(visitor, "travel", { x: 24.5, y: 10, z: 4 });
await sleep(1500);
if (IS_CONTROL) {
  player.move({ x: hasOption("--gap") ? -8 : 8, y: 0 });
  for (let count = 0; count < 12; ++count, await sleep(250)) player.jump();
  player.move({ x: 0, y: 0 });
} else if (usesCar) {
  console.log((await player.actions.mount(await callAction(player, "find", "car"))).code, (await player.actions.dismount()).code);
} else {
  console.log((await visitor.actions.grapple(player.self.id)).code, (await visitor.actions.release()).code);
}
await sleep(1500);
if (hasOption("--gap")) expectAtMost("the height of the player beyond the street", player.location.x < 71 ? player.location.z : 0, 1.6);
else expectAtMost("the player's z coordinate", player.location.z, 1.6);
