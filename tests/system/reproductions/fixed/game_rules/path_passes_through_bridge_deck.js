// A navmesh polygon's edge on a tile border is one straight line of up to 64 m, also across a valley. Detour links
// the polygons of two tiles by the heights of those lines, so the valley's floor is linked to a deck 4 m above it. An
// NPC's path then rises through the deck, onto a platform that has no access.
// --control omits the tile border: the platform is 20 m from it.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, expectEqual, runCommand } from "../../harness/index.js";

// A valley of 4 m along x = 32, with slopes of at most 18°. The tile border is at y = 64.
const getHeight = (x) => (Math.abs(x - 32) < 20 ? -2 - 2 * Math.cos((Math.PI * (x - 32)) / 20) : 0);
const platformY = IS_CONTROL ? 90 : 64;
const quads = Array.from({ length: 63 }, (_, x) => [x, x + 1, 0, 128, getHeight(x), getHeight(x + 1)]);
quads.push([28, 36, platformY - 6, platformY + 6, 0, 0]);
const coordinates = quads.flatMap(([west, east, south, north, westZ, eastZ]) => {
  const corners = [[west, westZ, -south], [east, eastZ, -south], [east, eastZ, -north], [west, westZ, -north]];
  return [0, 1, 2, 0, 2, 3].flatMap((index) => corners[index]);
});
const bytes = Buffer.from(Float32Array.from(coordinates).buffer);
const files = new Cluster();
files.writeFiles({
  "valley.bin": bytes,
  "valley.gltf": JSON.stringify({
    asset: { version: "2.0" }, scenes: [{ nodes: [0] }], nodes: [{ mesh: 0 }], meshes: [{ primitives: [{ attributes: { POSITION: 0 } }] }],
    accessors: [{ bufferView: 0, componentType: 5126, type: "VEC3", count: coordinates.length / 3 }],
    bufferViews: [{ buffer: 0, byteLength: bytes.length }], buffers: [{ uri: "valley.bin", byteLength: bytes.length }],
  }),
});
const { stdout, stderr } = await runCommand("level", `${files.directory}/valley.gltf`, "--from=32,40,-4", `--to=32,${platformY + 4},0`);
assert.ok(stdout.includes("Path corner") || stderr.includes("unreachable"), stderr);
expectEqual("the path from the valley's floor to the platform", stdout.match(/(?<=^Path corner \(m\) +)\[.*/gm) ?? "unreachable", "unreachable");
