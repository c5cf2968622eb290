// A pull looks for ground with one vertical ray per sample, while a body stands on a disc. So `grapple` and `mount`
// are obstructed along a gap of 2 cm between the planks of a flat pier, although the player walks that straight way. With --edge both stand
// 0.05 m beyond the edge of a flat roof, which still carries them. --control moves the way 0.1 m aside, onto a plank or the roof.
// Variants: --mount --edge
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

const pier = Array.from({ length: 16 }, (_, index) => makeBox(20, 48.01 + 0.25 * index, 2.9, 40, 48.24 + 0.25 * index, 3)).flat();
const y = (hasOption("--edge") ? 49.95 : 50) + (IS_CONTROL ? 0.1 : 0);
const cluster = await startLevelCity({
  triangles: [...makePlane(0, 0, 200, 200, 0), ...(hasOption("--edge") ? makeBox(20, 50, 0, 40, 60, 3) : pier)],
  tables: `[placements]\ncar = { type = "vehicle", unique_key = "car", position_m = [30, ${y}, 3] }`,
});
const [player, carrier] = await cluster.connectClients("player", "carrier");
await callAction(carrier, "travel", { x: 30, y, z: 3 });
await callAction(player, "travel", { x: 31, y, z: 3 });
await sleep(1000);
player.move({ x: -2, y: 0 });
await waitUntil("the player has walked the way", () => player.location.x < 22.5);
player.move({ x: 0, y: 0 });
await sleep(500);
assert.ok(Math.abs(player.location.z - 3) < 0.05 && Math.abs(player.location.y - y) < 0.005, `the player is at ${JSON.stringify(player.location)}`);
const action = hasOption("--mount") ? player.actions.mount(await callAction(player, "find", "car")) : carrier.actions.grapple(player.self.id);
expectEqual("the result of a pull along the way that the player has just walked", (await action).code, "ok");
