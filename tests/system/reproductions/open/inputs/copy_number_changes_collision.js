// Docs/guides/levels.md says that Blender's ".001" doesn't matter, but a collision mesh replaces only a node with
// the same number. Duplicating "Arch" with its two children "Arch-colonly" and "Arch-colonly.001" gives "Arch.001" with
// "Arch-colonly.002" and "Arch-colonly.003". The copy's visual mesh stays solid, which closes its passage.
// With --sibling, the second part "UCX_Wall.001" of the collision of "Wall" makes the distant "Wall.001" non-solid.
// --control omits the duplicates' numbers: the collision meshes end in _01 and _02 instead.
// Variants: --sibling
import { IS_CONTROL, expectEqual, hasOption } from "../../harness/index.js";
import { isPathStraight, makeBoxLevel } from "../../harness/box_level.js";

const makeWall = (name, y, children) => ({ name, size: [10, 1, 4], center: [0, y, 2], children });
const makePillars = (names, y) => names.map((name, index) => ({ name, size: [3, 1, 4], center: [7 * index - 3.5, y, 2] }));

if (hasOption("--sibling")) {
  const names = IS_CONTROL ? ["UCX_Wall_01", "UCX_Wall_02"] : ["UCX_Wall", "UCX_Wall.001"];
  const level = makeBoxLevel([makeWall("Wall", 0), makeWall("Wall.001", 20), ...makePillars(names, 0)]);
  expectEqual("whether the path passes through Wall.001", await isPathStraight(level, [0, 17, 0], [0, 23, 0]), false);
} else {
  const names = IS_CONTROL ? ["UCX_Arch_01", "UCX_Arch_02", "UCX_Arch_01.001", "UCX_Arch_02.001"] : ["", ".001", ".002", ".003"].map((number) => `Arch-colonly${number}`);
  const level = makeBoxLevel([makeWall("Arch", 0, makePillars(names.slice(0, 2), 0)), makeWall("Arch.001", 20, makePillars(names.slice(2), 20))]);
  expectEqual("whether the path passes between the original's pillars", await isPathStraight(level, [0, -3, 0], [0, 3, 0]), true);
  expectEqual("whether the path passes between the copy's pillars", await isPathStraight(level, [0, 17, 0], [0, 23, 0]), true);
}
