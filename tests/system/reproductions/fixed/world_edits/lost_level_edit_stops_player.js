// A player enters district 1 while it still copies a level edit, and shard 0 then loses that edit with two disks. After
// `restore --from-replicas` no shard has the version that the player names, so the player can't move, also after a new login.
// --control omits the edit.
// Needs an idle machine.
import assert from "node:assert/strict";
import { IS_CONTROL, callAction, expectEqual, pollCondition, sleep, startThrottlingProxy, waitUntil } from "../../harness/index.js";
import { makeGlb, makePlane, startLevelCity } from "../../harness/levels.js";
import { restoreInPlace } from "../../harness/recovery.js";

const ground = makePlane(0, 0, 2000, 2000, 0);
const cluster = await startLevelCity({ triangles: ground, sideM: 2000 }, {
  shardCount: 2,
  configureProcesses: async (city) => {
    for (const address of city.getShardAddresses(0)) {
      const proxyAddress = (await startThrottlingProxy(`ws://${address}`, 300_000)).replace("ws://", "");
      for (const name of city.listReplicaNames(1)) city.commandLines.get(name).push("--dial-override", address, proxyAddress);
    }
  },
});
const formerClient = await cluster.connectClient("ada");
await cluster.waitForVoters(0, 3);
await sleep(1500);
const formerVersion = (await cluster.fetchStatus(1)).definition_version;
const leaderName = await cluster.findLeaderName(0);
const survivorName = cluster.listReplicaNames(0).find((name) => name !== leaderName);
await cluster.stopProcesses(survivorName);

if (!IS_CONTROL) {
  // Random triangles far from the player give the level 6 MB.
  const details = Array.from({ length: 80_000 }, () => {
    const [x, y] = [100 + 300 * Math.random(), 1500 + 300 * Math.random()];
    return Array.from({ length: 3 }, () => [x + Math.random(), y + Math.random(), 10 + Math.random()]);
  });
  cluster.saveFiles({ "map/city.glb": makeGlb([...ground, ...details]) }).catch(() => {}); // It never finishes.
  await waitUntil("shard 0 has the edit", async () => (await cluster.fetchStatus(0)).definition_version !== formerVersion);
  await cluster.waitForReload(0);
}
await callAction(formerClient, "travel", { x: 1500, y: 500 });
await cluster.waitForObjects(1);
assert.equal((await cluster.fetchStatus(1)).definition_version, formerVersion);
formerClient.abortSession();
await cluster.stopAllProcesses();
cluster.eraseDisks(cluster.listReplicaNames(0).filter((name) => name !== survivorName));
console.log(await restoreInPlace(cluster));

const client = await cluster.connectClient("ada");
assert.equal(client.location.x, 1500);
client.move({ x: 4, y: 0 });
expectEqual("whether the player has walked 2 m within 20 s", await pollCondition(() => client.location.x > 1502, 20_000), true);
