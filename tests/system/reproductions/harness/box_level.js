// glTF files whose meshes are boxes, with the node trees that Blender exports.
import assert from "node:assert/strict";
import { Cluster, requireCommand } from "./index.js";

const CORNERS = [0, 1, 2, 3, 4, 5, 6, 7].flatMap((index) => [index & 1, (index >> 1) & 1, index >> 2].map((bit) => bit - 0.5));
const INDICES = [[0, 2, 3, 1], [4, 5, 7, 6], [0, 1, 5, 4], [2, 6, 7, 3], [0, 4, 6, 2], [1, 3, 7, 5]].flatMap(([a, b, c, d]) => [a, b, c, a, c, d]);

// A node is { name, size, center, offsets, children } in the city's axes. Without `size` it has no mesh. `center` moves
// only its own mesh, and `offsets` are the translations of GPU instances.
export function makeBoxLevel(roots) {
  const gltf = { asset: { version: "2.0" }, scene: 0, nodes: [], meshes: [], accessors: [], bufferViews: [], buffers: [] };
  const addAccessor = (values, type, componentType) => {
    const bytes = Buffer.from(values.buffer);
    const buffer = gltf.buffers.push({ byteLength: bytes.length, uri: `data:application/octet-stream;base64,${bytes.toString("base64")}` }) - 1;
    const bufferView = gltf.bufferViews.push({ buffer, byteLength: bytes.length }) - 1;
    return gltf.accessors.push({ bufferView, type, componentType, count: values.length / (type === "VEC3" ? 3 : 1) }) - 1;
  };
  const addVectors = (vectors) => addAccessor(Float32Array.from(vectors.flatMap(([x, y, z]) => [x, z, -y])), "VEC3", 5126);
  const addNode = ({ name, size, center = [0, 0, 0], offsets, children = [] }) => {
    const node = { name, ...(children.length > 0 && { children: children.map(addNode) }) };
    if (size) {
      const vertices = Array.from({ length: 8 }, (_, index) => size.map((side, axis) => center[axis] + side * CORNERS[3 * index + axis]));
      const primitive = { attributes: { POSITION: addVectors(vertices) }, indices: addAccessor(Uint16Array.from(INDICES), "SCALAR", 5123) };
      node.mesh = gltf.meshes.push({ name: "Cube", primitives: [primitive] }) - 1;
    }
    if (offsets) {
      node.extensions = { EXT_mesh_gpu_instancing: { attributes: { TRANSLATION: addVectors(offsets) } } };
      gltf.extensionsUsed = ["EXT_mesh_gpu_instancing"];
    }
    return gltf.nodes.push(node) - 1;
  };
  gltf.scenes = [{ nodes: [{ name: "Ground", size: [100, 100, 1], center: [0, 0, -0.5] }, ...roots].map(addNode) }];
  return JSON.stringify(gltf);
}

// Returns whether an NPC's path from `start` to `destination` is one straight line.
export async function isPathStraight(levelText, start, destination) {
  const files = new Cluster();
  files.writeFiles({ "city.gltf": levelText });
  const output = await requireCommand("level", `${files.directory}/city.gltf`, `--from=${start}`, `--to=${destination}`);
  const cornerCount = output.match(/^Path corner/gm).length;
  assert.ok(cornerCount >= 2);
  return cornerCount === 2;
}
