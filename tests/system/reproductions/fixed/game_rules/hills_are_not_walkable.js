// Open ground becomes one navmesh polygon per 64 m tile, whose height mesh Recast limits to 127 vertices. On hills
// of 4 m with slopes of at most 32°, that mesh is over 1 m from the ground, so points on the ground are "not within 1 m
// of a walkable surface". With --height, a path that is found has corners 1.7 m above the ground.
// --control omits the short hills: they have the same slopes, and are 60 m apart instead of 20 m.
// Variants: --height
import { Cluster, IS_CONTROL, expectAtMost, expectEqual, hasOption, requireCommand, runCommand } from "../../harness/index.js";

const SIDE_M = 128;
const wavelengthM = IS_CONTROL ? 60 : 20;
const getHeight = (x, y) => (wavelengthM / 10) * Math.sin((2 * Math.PI * x) / wavelengthM) * Math.sin((2 * Math.PI * y) / wavelengthM);
const getPosition = (x, y) => [x, y, getHeight(x, y).toFixed(3)];

const coordinates = [];
for (let y = 0; y < SIDE_M; ++y) {
  for (let x = 0; x < SIDE_M; ++x) {
    for (const [east, north] of [[0, 0], [1, 0], [1, 1], [0, 0], [1, 1], [0, 1]]) coordinates.push(x + east, getHeight(x + east, y + north), -y - north);
  }
}
const bytes = Buffer.from(Float32Array.from(coordinates).buffer);
const files = new Cluster();
files.writeFiles({
  "hills.bin": bytes,
  "hills.gltf": JSON.stringify({
    asset: { version: "2.0" }, scenes: [{ nodes: [0] }], nodes: [{ mesh: 0 }], meshes: [{ primitives: [{ attributes: { POSITION: 0 } }] }],
    accessors: [{ bufferView: 0, componentType: 5126, type: "VEC3", count: coordinates.length / 3 }],
    bufferViews: [{ buffer: 0, byteLength: bytes.length }], buffers: [{ uri: "hills.bin", byteLength: bytes.length }],
  }),
});
const listArguments = (start, destination) => ["level", `${files.directory}/hills.gltf`, `--from=${getPosition(...start)}`, `--to=${getPosition(...destination)}`];

if (hasOption("--height")) {
  const output = await requireCommand(...listArguments([70, 81], [7, 14]));
  const corners = [...output.matchAll(/^Path corner \(m\) +(.*)$/gm)].map((match) => JSON.parse(match[1]));
  expectAtMost("the largest distance in m between a path corner and the ground", Math.max(...corners.map(([x, y, z]) => Math.abs(z - getHeight(x, y)))), 0.3);
} else {
  const refusals = [];
  for (let x = 5; x < SIDE_M; x += 10) {
    for (const y of [35, 85, 115]) {
      const { exitCode, stderr } = await runCommand(...listArguments([10, 10], [x, y]));
      if (exitCode !== 0) refusals.push(`${getPosition(x, y)}: ${stderr.trim()}`);
    }
  }
  console.log(refusals.join("\n"));
  expectEqual("the number of 39 destinations on the ground without a path", refusals.length, 0);
}
