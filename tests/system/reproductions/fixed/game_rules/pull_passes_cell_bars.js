// On a level, grapple pulls its target to the actor wherever a line of sight exists. So a visitor takes a prisoner out of a cell whose bars
// are 0.1 m apart. With --mount the prisoner mounts a car outside, and dismounts. All clients are honest.
// --control has a wall instead of the bars.
// Variants: --mount
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectAtMost, hasOption, sleep, teleportPlayer } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

// The cell is x = 20 to 24 and y = 8 to 12. Its east side has the bars.
const bars = Array.from({ length: 20 }, (_, index) => makeBox(24, 8.05 + 0.2 * index, 0, 24.1, 8.15 + 0.2 * index, 3)).flat();
const walls = [[19.8, 8, 20, 12], [20, 7.8, 24.1, 8], [20, 12, 24.1, 12.2]].flatMap(([minX, minY, maxX, maxY]) => makeBox(minX, minY, 0, maxX, maxY, 3));
const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...walls, ...makeBox(19.8, 7.8, 3, 24.1, 12.2, 3.2), ...(IS_CONTROL ? makeBox(24, 8, 0, 24.1, 12, 3) : bars)],
  tables: '[placements]\ncar = { type = "vehicle", unique_key = "car", position_m = [30, 10] }',
});
const [prisoner, visitor] = await cluster.connectClients("prisoner", "visitor");
await teleportPlayer(prisoner, 22, 10);
await teleportPlayer(visitor, 26, 10);
prisoner.move({ x: 4, y: 0 });
await sleep(1500);
prisoner.move({ x: 0, y: 0 });
await prisoner.confirmMove();
assert.ok(prisoner.location.x < 24);

if (hasOption("--mount")) {
  await prisoner.actions.mount(await callAction(prisoner, "find", "car"));
  await prisoner.actions.dismount();
} else {
  await visitor.actions.grapple(prisoner.self.id);
  await visitor.actions.release();
}
await prisoner.confirmMove();
expectAtMost("the prisoner's x coordinate", prisoner.location.x, 24);
