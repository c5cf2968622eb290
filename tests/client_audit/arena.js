// The level: closed rooms around the corner of the districts. Their walls and floors have no thickness.

export const ARENA_INSTANCE = 1;
// In metres from the city's center. A group changes its district 16 m past a border, so also next to the inner wall.
export const ROOMS = [
  { min: { x: -20, y: -20, z: 0 }, max: { x: 16.5, y: 20, z: 3 } },
  { min: { x: 16.5, y: -20, z: 0 }, max: { x: 30, y: 20, z: 3 } },
  { min: { x: -20, y: -20, z: 3 }, max: { x: 16.5, y: 20, z: 6 } },
];

// Two triangles for each face of a box. The bits of a corner's number select its maximum x, y and z.
const BOX_CORNERS = [[0, 1, 3, 2], [4, 5, 7, 6], [0, 1, 5, 4], [2, 3, 7, 6], [0, 2, 6, 4], [1, 3, 7, 5]]
  .flatMap((face) => [0, 1, 2, 0, 2, 3].map((index) => face[index]));

// Returns the text of a glTF file.
export function makeArenaLevel(centerM) {
  const vertices = ROOMS.flatMap(({ min, max }) =>
    BOX_CORNERS.map((corner) => [centerM + (corner & 1 ? max : min).x, (corner & 4 ? max : min).z, -centerM - (corner & 2 ? max : min).y]));
  const bytes = Buffer.from(new Float32Array(vertices.flat()).buffer);
  const findBounds = (selectValue) => [0, 1, 2].map((axis) => selectValue(...vertices.map((vertex) => vertex[axis])));
  return JSON.stringify({
    asset: { version: "2.0" },
    scene: 0,
    scenes: [{ nodes: [0] }],
    nodes: [{ mesh: 0 }],
    meshes: [{ primitives: [{ attributes: { POSITION: 0 } }] }],
    accessors: [{ bufferView: 0, componentType: 5126, count: vertices.length, type: "VEC3", min: findBounds(Math.min), max: findBounds(Math.max) }],
    bufferViews: [{ buffer: 0, byteLength: bytes.length }],
    buffers: [{ byteLength: bytes.length, uri: `data:application/octet-stream;base64,${bytes.toString("base64")}` }],
  });
}
