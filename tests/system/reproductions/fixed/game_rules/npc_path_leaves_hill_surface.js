// On smooth hills with slopes below 40°, the navmesh is still over 0.81 m from the ground in spots. fit_path_to_ground then misses
// the ground and keeps the navmesh's height, so an NPC's path has a corner about 1 m below or above the surface.
// --control makes the hills 1.8 times as wide.
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectAtMost } from "../../harness/index.js";
import { makeQuad, startLevelCity } from "../../harness/levels.js";

const scaleM = IS_CONTROL ? 9 : 5;
const getHeight = (x, y) => 2.5 * (2 + Math.sin(x / scaleM) + Math.cos(y / scaleM * 1.3));
const getVertex = ([x, y]) => [x, y, getHeight(x, y)];
const triangles = [];
for (let x = 0; x < 90; x += 1.5) {
  for (let y = 0; y < 90; y += 1.5) triangles.push(...makeQuad(...[[x, y], [x + 1.5, y], [x + 1.5, y + 1.5], [x, y + 1.5]].map(getVertex)));
}
const cluster = await startLevelCity({ triangles, hasNavmesh: true, spawn: [10, 10, 11],
  script: 'nimbara.define_action("find_path", function(_, ends) return nimbara.find_path(ends.start, ends.destination) end)' });
const client = await cluster.connectClient("ada");
const makePosition = (x, y) => ({ x, y, z: getHeight(x, y) });
let maxErrorM = 0;
for (let y = 5; y < 88; y += 9) {
  const corners = Object.values(await callAction(client, "find_path", { start: makePosition(3, y), destination: makePosition(87, 90 - y) }));
  assert.ok(corners.length >= 2);
  for (const corner of corners) maxErrorM = Math.max(maxErrorM, Math.abs(corner.z - getHeight(corner.x, corner.y)));
}
expectAtMost("the largest distance of a path's corner from the ground, in metres", maxErrorM, 0.5);
