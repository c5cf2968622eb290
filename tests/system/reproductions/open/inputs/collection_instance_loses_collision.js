// Blender names the instance of a linked collection after the collection. If the collection "House" has the meshes
// "House", "UCX_House" and "Fence", the collision mesh replaces the parent without a mesh instead of its sibling, so
// the fence is not solid. The fence of the second instance, "House.001", is solid.
// --control omits the equal names: the first instance is "House.002".
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { isPathStraight, makeBoxLevel } from "../../harness/box_level.js";

const makeInstance = (name, x) => ({
  name,
  children: [
    { name: "House", size: [4, 4, 4], center: [x, 10, 2] },
    { name: "UCX_House", size: [4, 4, 4], center: [x, 10, 2] },
    { name: "Fence", size: [10, 0.2, 2], center: [x, 0, 1] },
  ],
});
const level = makeBoxLevel([makeInstance(IS_CONTROL ? "House.002" : "House", 0), makeInstance("House.001", 30)]);
expectEqual("whether the path passes through the second instance's fence", await isPathStraight(level, [30, -3, 0], [30, 3, 0]), false);
expectEqual("whether the path passes through the first instance's fence", await isPathStraight(level, [0, -3, 0], [0, 3, 0]), false);
