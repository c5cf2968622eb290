// A pull ignores a closed door if the carrier is within 0.1 m of it along each axis, although a pose report may stand there, outside the
// door. So a visitor without a key takes a prisoner through the locked door of a barred cell.
// --control has the visitor 0.15 m from the door's corner along each axis, instead of 0.09 m.
import assert from "node:assert/strict";
import { IS_CONTROL, expectAtMost, sleep, teleportPlayer } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

// The cell is x = 20 to 24 and y = 6 to 14. Its east side has bars, and a door whose box is x = 23.5 to 24.5 and y = 9 to 11.
const bars = Array.from({ length: 40 }, (_, index) => 6.05 + 0.2 * index).filter((y) => y < 9 || y > 10.9).flatMap((y) => makeBox(24, y, 0, 24.04, y + 0.04, 3));
const walls = [[19.8, 6, 20, 14], [20, 5.8, 24.1, 6], [20, 14, 24.1, 14.2]].flatMap(([minX, minY, maxX, maxY]) => makeBox(minX, minY, 0, maxX, maxY, 3));
const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...walls, ...makeBox(19.8, 5.8, 3, 24.1, 14.2, 3.2), ...bars],
  tables: '[placements]\ndoor = { type = "door", position_m = [24, 10], width_m = 2, lock_name = "cell", is_locked = true }',
});
const [prisoner, visitor] = await cluster.connectClients("prisoner", "visitor");
await teleportPlayer(prisoner, 23, 11.1);
await teleportPlayer(visitor, 25.5, 11.5);
await sleep(1000);
const offset = IS_CONTROL ? 0.15 : 0.09;
const goal = { x: 24.5 + offset, y: 11 + offset };
const timer = setInterval(() => visitor.reportPose(goal), 50);
await sleep(1000);
assert.ok(Math.hypot(visitor.location.x - goal.x, visitor.location.y - goal.y) < 0.001, `the visitor is at ${JSON.stringify(visitor.location)}`);
const { code } = await visitor.actions.grapple(prisoner.self.id);
await visitor.actions.release();
clearInterval(timer);
await prisoner.confirmMove();
console.log(code, prisoner.location);
expectAtMost("the prisoner's x coordinate", prisoner.location.x, 24);
