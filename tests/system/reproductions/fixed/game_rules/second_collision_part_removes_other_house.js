// House.002 has the collision mesh House.002-colonly. The artist duplicates that box for the house's garden wall, and Blender names it
// House.002-colonly.001. It now replaces House.001, which is 40 m away, has no collision mesh, and is no longer solid.
// --control names the part House.002-collision.
import assert from "node:assert/strict";
import { isPathStraight, makeBoxLevel } from "../../harness/box_level.js";
import { IS_CONTROL, expectEqual } from "../../harness/index.js";

const level = makeBoxLevel([
  { name: "House.001", size: [8, 8, 3], center: [0, -20, 1.5] },
  { name: "House.002", size: [8, 8, 3], center: [0, 20, 1.5] },
  { name: "House.002-colonly", size: [8, 8, 3], center: [0, 20, 1.5] },
  { name: IS_CONTROL ? "House.002-collision" : "House.002-colonly.001", size: [8, 0.3, 2], center: [0, 27, 1] },
]);
assert.ok(!(await isPathStraight(level, [-10, 20, 0], [10, 20, 0])));
expectEqual("whether a path leads straight through House.001", await isPathStraight(level, [-10, -20, 0], [10, -20, 0]), false);
