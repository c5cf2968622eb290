// An artist duplicates House.001 with its collision mesh House.001-colonly. Blender names the copies House.002 and House.001-colonly.001.
// The copy's collision mesh replaces House.001 again, 40 m away, so House.002 stays solid. With --child each collision mesh is a child
// of its house. --control names the originals House and House-colonly.
// Variants: --child
import assert from "node:assert/strict";
import { isPathStraight, makeBoxLevel } from "../../harness/box_level.js";
import { IS_CONTROL, expectEqual, hasOption } from "../../harness/index.js";

// The visual mesh blocks the path along x, and the collision mesh does not.
function makeHouse(visualName, collisionName, y) {
  const visual = { name: visualName, size: [8, 8, 3], center: [0, y, 1.5] };
  const collision = { name: collisionName, size: [1, 1, 3], center: [0, y + 3, 1.5] };
  return hasOption("--child") ? [{ ...visual, children: [collision] }] : [visual, collision];
}
const name = IS_CONTROL ? "House" : "House.001";
const level = makeBoxLevel([...makeHouse(name, `${name}-colonly`, -20), ...makeHouse("House.002", `${name}-colonly.001`, 20)]);
assert.ok(await isPathStraight(level, [-10, -20, 0], [10, -20, 0]));
expectEqual("whether the copy's collision mesh has replaced its visual mesh", await isPathStraight(level, [-10, 20, 0], [10, 20, 0]), true);
