// A prisoner stands in a yard whose bars are 2.2 m high, which nobody can jump. A visitor jumps, and grapples the prisoner near the apex.
// The prisoner is pulled out. All clients are honest. With --mount the prisoner jumps, and mounts a car outside.
// With --control nobody jumps.
// Variants: --mount
import { IS_CONTROL, callAction, expectAtMost, hasOption, sleep, teleportPlayer } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const bars = Array.from({ length: 20 }, (_, index) => makeBox(24, 8.05 + 0.2 * index, 0, 24.1, 8.15 + 0.2 * index, 2.2)).flat();
const walls = [[19.8, 8, 20, 12], [20, 7.8, 24.1, 8], [20, 12, 24.1, 12.2]].flatMap(([minX, minY, maxX, maxY]) => makeBox(minX, minY, 0, maxX, maxY, 3));
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...walls, ...bars],
  tables: '[placements]\ncar = { type = "vehicle", unique_key = "car", position_m = [30, 10] }' });
const [prisoner, visitor] = await cluster.connectClients("prisoner", "visitor");
await teleportPlayer(prisoner, 22, 10);
await teleportPlayer(visitor, 26, 10);
await sleep(1500);
const car = await callAction(prisoner, "find", "car");
const actor = hasOption("--mount") ? prisoner : visitor;
for (let round = 0; round < 5 && prisoner.location.x < 24; ++round) {
  if (!IS_CONTROL) {
    actor.jump();
    await new Promise((resolve) => actor.on("frame", () => actor.location.z > 0.9 && resolve()));
  }
  await (hasOption("--mount") ? actor.actions.mount(car) : actor.actions.grapple(prisoner.self.id));
  await sleep(1200);
  await (hasOption("--mount") ? actor.actions.dismount() : actor.actions.release());
}
expectAtMost("the prisoner's x coordinate", prisoner.location.x, 24);
