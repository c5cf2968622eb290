// A district whose shard has not yet copied a level edit steps an arriving player on the former level. The edit adds a bridge at
// z = 5 across the border, and a player who walks on it from district 0 falls off it. With --ground the edit raises the ground
// to z = 3, and the player ends under it for good. With --tunnel it adds a tunnel at z = -20, which does not show the bug.
// The link from shard 1 to shard 0 has 4 Mbit/s, and the level 6 MB. --control crosses the border after the copy.
// Variants: --ground
// Needs an idle machine.
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectEqual, hasOption, sleep, startThrottlingProxy, waitUntil } from "../../harness/index.js";
import { makeGlb, makePlane, startLevelCity } from "../../harness/levels.js";

const pathZ = hasOption("--ground") ? 3 : hasOption("--tunnel") ? -20 : 5;
const ground = makePlane(0, 0, 2000, 2000, 0);
const cluster = await startLevelCity({ triangles: ground, sideM: 2000 }, {
  shardCount: 2,
  configureProcesses: async (city) => {
    for (const address of city.getShardAddresses(0)) {
      const proxyAddress = (await startThrottlingProxy(`ws://${address}`, 500_000)).replace("ws://", "");
      for (const name of city.listReplicaNames(1)) city.commandLines.get(name).push("--dial-override", address, proxyAddress);
    }
  },
});
const client = await cluster.connectClient("ada");
const formerVersion = (await cluster.fetchStatus(1)).definition_version;

// Random triangles far from the player give the level its size.
const details = Array.from({ length: 80_000 }, () => {
  const [x, y] = [100 + 300 * Math.random(), 1500 + 300 * Math.random()];
  return Array.from({ length: 3 }, () => [x + Math.random(), y + Math.random(), 10 + Math.random()]);
});
const triangles = hasOption("--ground") ? makePlane(0, 0, 2000, 2000, pathZ) : [...ground, ...makePlane(900, 490, 1200, 510, pathZ)];
const edit = cluster.applyFiles({ "map/city.glb": makeGlb([...triangles, ...details]) });
await waitUntil("shard 0 has the edit", async () => (await cluster.fetchStatus(0)).definition_version !== formerVersion);
await cluster.waitForReload(0);
if (IS_CONTROL) await edit;
await callAction(client, "travel", { x: 995, y: 500, z: pathZ });
client.move({ x: 8, y: 0 });
await waitUntil("shard 1 has the player", async () => Number((await cluster.fetchStatus(1)).object_count) > 0);
assert.equal((await cluster.fetchStatus(1)).definition_version === formerVersion, !IS_CONTROL);
await sleep(500);
client.move({ x: 0, y: 0 });
await edit;
await sleep(2000);
expectEqual(`the player's height at x = ${client.location.x}, where the new level's surface is at z = ${pathZ},`, Math.round(client.location.z) + 0, pathZ);
