// Recast's rcBuildRegionsMonotone has an array of 264 elements for the walkable runs of one row of a tile, and doesn't check it.
// A tower of 24 floors with 15 rooms in a row has 360, so the bake overwrites the heap, here a finished tile. `apply` saves that
// navmesh, no node can load it, and after the node's restart nothing serves the city. --control has 16 floors.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, makeWorldFile, runCommand } from "../../harness/index.js";
import { makeBox, makeGlb, makePlane } from "../../harness/box_levels.js";
import { countLogLines } from "../../harness/measurements.js";

// Tiles of different sizes, of which some are allocated beside that array.
function makeTown(maxHouseCount) {
  const triangles = makePlane(0, 0, 512, 512, 0);
  for (let tile = 0; tile < 64; ++tile) {
    const sideM = tile % 2 ? 1 : 7;
    for (let house = 0; house <= tile % maxHouseCount; ++house) {
      const [x, y] = [64 * (tile >> 3) + 5 + 11 * house, 64 * (tile % 8) + 25 + 5 * house];
      triangles.push(...makeBox(x, y, 0, x + sideM, y + sideM, 4));
    }
  }
  for (const [x, y] of [[194, 5], [322, 197], [450, 325], [450, 5]]) {
    for (let z = 0; z < 3 * (IS_CONTROL ? 16 : 24); z += 3) {
      triangles.push(...makeBox(x, y, z + 2.8, x + 60, y + 4, z + 3));
      for (let wallX = x; wallX <= x + 60; wallX += 4) triangles.push(...makeBox(wallX, y, z, wallX + 0.1, y + 4, z + 2.8));
    }
  }
  return triangles;
}

const cluster = await Cluster.start({ sideM: 512 });
const player = await cluster.connectClient("player");
for (const maxHouseCount of [3, 5, 4]) {
  cluster.writeFiles({ "world.toml": makeWorldFile('[level]\nfile = "map/town.glb"', 512), "map/town.glb": makeGlb(makeTown(maxHouseCount)) });
  const { exitCode, stderr } = await runCommand("apply", cluster.directory, "--timeout", 5);
  await cluster.stopProcesses("node-0");
  cluster.startProcesses("node-0");
  const code = await awaitResultCode(player.actions.call("ping"), 15_000);
  console.log({ exitCode, stderr });
  expectEqual("the state after the edit and a restart of the node",
    { code, loadErrorCount: countLogLines(cluster, /cannot load the levels/) }, { code: "ok", loadErrorCount: 0 });
}
