// Builds glTF levels from triangles in city coordinates, and starts cities that have them.
import { COMMON_SCRIPT, Cluster } from "./index.js";

export const makeQuad = (a, b, c, d) => [[a, b, c], [a, c, d]];
export const makePlane = (minX, minY, maxX, maxY, z) => makeQuad([minX, minY, z], [maxX, minY, z], [maxX, maxY, z], [minX, maxY, z]);
// It rises along x, from `firstZ` to `lastZ`.
export const makeRamp = (minX, minY, maxX, maxY, firstZ, lastZ) =>
  makeQuad([minX, minY, firstZ], [maxX, minY, lastZ], [maxX, maxY, lastZ], [minX, maxY, firstZ]);

export function makeBox(minX, minY, minZ, maxX, maxY, maxZ) {
  const corners = [[minX, minY], [maxX, minY], [maxX, maxY], [minX, maxY]];
  const sides = corners.flatMap((corner, index) => {
    const next = corners[(index + 1) % 4];
    return makeQuad([...corner, minZ], [...next, minZ], [...next, maxZ], [...corner, maxZ]);
  });
  return [...sides, ...makePlane(minX, minY, maxX, maxY, maxZ), ...makePlane(minX, maxY, maxX, minY, minZ)];
}

export function makeGlb(triangles) {
  const positions = new Float32Array(9 * triangles.length);
  const [min, max] = [[Infinity, Infinity, Infinity], [-Infinity, -Infinity, -Infinity]];
  let offset = 0;
  for (const triangle of triangles) {
    for (const [x, y, z] of triangle) {
      [x, z, -y].forEach((value, axis) => {
        positions[offset] = value;
        min[axis] = Math.min(min[axis], positions[offset]);
        max[axis] = Math.max(max[axis], positions[offset++]);
      });
    }
  }
  const text = JSON.stringify({
    asset: { version: "2.0" }, scene: 0, scenes: [{ nodes: [0] }], nodes: [{ name: "Level", mesh: 0 }],
    meshes: [{ primitives: [{ attributes: { POSITION: 0 } }] }],
    accessors: [{ bufferView: 0, componentType: 5126, count: 3 * triangles.length, type: "VEC3", min, max }],
    bufferViews: [{ buffer: 0, byteLength: positions.byteLength }], buffers: [{ byteLength: positions.byteLength }],
  });
  const json = Buffer.from(text.padEnd(4 * Math.ceil(text.length / 4)));
  const encodeWords = (...words) => Buffer.from(new Uint32Array(words).buffer);
  return Buffer.concat([encodeWords(0x46546c67, 2, 28 + json.length + positions.byteLength, json.length, 0x4e4f534a), json,
    encodeWords(positions.byteLength, 0x004e4942), Buffer.from(positions.buffer)]);
}

const LEVEL_SCRIPT = `
nimbara.define_action("find", function(_, key) return nimbara.find_by_key(key) end)
nimbara.define_action("locate", function(_, key) return nimbara.find_by_key(key).position end)
`;

export function makeLevelFiles({ triangles, tables = "", settings = "", script = "", hasNavmesh = false, sideM = 200, spawn = [10, 10] }) {
  const level = triangles ? `[level]\nfile = "map/city.glb"\nhas_navmesh = ${hasNavmesh}\n` : "";
  return {
    "world.toml": `bounds_m = [0, 0, ${sideM}, ${sideM}]\n${settings}\n[[spawn_points]]\nposition_m = [${spawn}]\n${level}${tables}\n`,
    ...(triangles && { "map/city.glb": makeGlb(triangles) }),
    "scripts/common.lua": COMMON_SCRIPT + LEVEL_SCRIPT,
    "scripts/main.lua": script,
  };
}

export const startLevelCity = (world, options = {}) => Cluster.start({ files: makeLevelFiles(world), ...options });

// 500,000 triangles over [0, 0, 200, 200], which a node needs about 2 s to load.
export function makeDenseGround(z) {
  return Array.from({ length: 500 * 500 }, (_, index) => {
    const [x, y] = [0.4 * (index % 500), 0.4 * Math.floor(index / 500)];
    return makePlane(x, y, x + 0.4, y + 0.4, z);
  }).flat();
}

// A column at [50, 50], 1 m wide and 2.5 m high, with 2 * segmentCount ** 2 triangles, on a ground of 1,000 m by 1,000 m.
export function makeStatueLevel(segmentCount) {
  const getVertex = (column, row) => {
    const [angle, z] = [2 * Math.PI * column / segmentCount, 2.5 * row / segmentCount];
    const radius = 0.5 + 0.1 * Math.sin(7 * angle) * Math.sin(9 * z);
    return [50 + radius * Math.cos(angle), 50 + radius * Math.sin(angle), z];
  };
  const triangles = makePlane(0, 0, 1000, 1000, 0);
  for (let column = 0; column < segmentCount; ++column) {
    for (let row = 0; row < segmentCount; ++row) {
      triangles.push(...makeQuad(getVertex(column, row), getVertex(column + 1, row), getVertex(column + 1, row + 1), getVertex(column, row + 1)));
    }
  }
  return triangles;
}
