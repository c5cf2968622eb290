// With "GPU Instances", Blender 4 moves the only repeated mesh of an empty's children onto that empty. The node then
// has a mesh, so its other children no longer inherit its marker: the hedge under "Plants-nocol" becomes solid.
// --control omits the export option: the same scene has one node for each bush.
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { isPathStraight, makeBoxLevel } from "../../harness/box_level.js";

const offsets = [[20, 20, 0.5], [25, 20, 0.5], [30, 20, 0.5]];
const hedge = { name: "Hedge", size: [10, 1, 2], center: [0, 0, 1] };
const plants = IS_CONTROL
  ? { name: "Plants-nocol", children: [hedge, ...offsets.map((center, index) => ({ name: `Bush.00${index + 1}`, size: [1, 1, 1], center }))] }
  : { name: "Plants-nocol", size: [1, 1, 1], offsets, children: [hedge] };
expectEqual("whether the path passes through the hedge", await isPathStraight(makeBoxLevel([plants]), [0, -3, 0], [0, 3, 0]), true);
