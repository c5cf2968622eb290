// If an invisible collision node shares its mesh with exactly one visible node, as after Blender's "Duplicate
// Linked", the play page puts both at one position. three.js counts a mesh's nodes before the page's plugin gives the
// invisible nodes their meshes, so it reuses one object. The page walks through a wall that the server has.
// --control omits the sharing: each node has its own mesh.
import assert from "node:assert/strict";
import { DoubleSide, Ray, Vector3 } from "three";
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";
import { isPathStraight, makeBoxLevel } from "../../harness/box_level.js";
import { parsePackedLevel } from "../../harness/play_page_support.js";

const gltf = JSON.parse(makeBoxLevel(["Wall", "Barrier-colonly"].map((name) => ({ name, size: [10, 1, 4] }))));
const [, wall, barrier] = gltf.nodes;
Object.assign(wall, { translation: [0, 2, 0] });
Object.assign(barrier, { translation: [0, 2, -20], mesh: IS_CONTROL ? barrier.mesh : wall.mesh });
const levelText = JSON.stringify(gltf);
for (const y of [0, 20]) assert.equal(await isPathStraight(levelText, [0, y - 3, 0], [0, y + 3, 0]), false);

const files = new Cluster();
files.writeFiles({ "city.gltf": levelText });
const { level } = await parsePackedLevel(`${files.directory}/city.gltf`);
const isSolid = (y) => Boolean(level.triangles.raycastFirst(new Ray(new Vector3(0.1, y - 3, 1), new Vector3(0, 1, 0)), DoubleSide, 0, 6));
expectEqual("whether the page has collision at the wall and at the barrier", [isSolid(0), isSolid(20)], [true, true]);
