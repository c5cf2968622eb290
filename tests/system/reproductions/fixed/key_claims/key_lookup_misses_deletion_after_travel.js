// In district 1 a player deletes a car that has a unique key, and then travels to district 3. There find_by_key returns the deleted
// car, although the player's earlier action has deleted it. The lookup reads only its own shard and shard 0, and the links between
// shards 1 and 0 are slow, with 1 s in each direction. --control omits the travel.
import { Cluster, IS_CONTROL, PLATE_WORLD, callAction, expectEqual, teleportPlayer, waitUntil } from "../../harness/index.js";

let proxyGroups;
const cluster = await Cluster.start({ shardCount: 4, tables: PLATE_WORLD.tables, script: `${PLATE_WORLD.script}
nimbara.define_action("is_plate_taken", function(_, plate) return nimbara.find_by_key(plate) ~= nil end)`,
configureProcesses: async (city) => {
  proxyGroups = await Promise.all([0, 1].flatMap((shard) => city.listReplicaNames(shard).map((name) => city.addProxies(name, 1 - shard))));
} });
const ada = await cluster.connectClient("ada");
for (let round = 0; round < 3; ++round) {
  for (const group of proxyGroups) group.setDelay(0);
  await teleportPlayer(ada, 500, 1500);
  const car = await callAction(ada, "create_car", `plate ${round}`);
  await waitUntil("the plate is granted", async () => (await callAction(ada, "get_outcome", car)) === "granted");
  for (const group of proxyGroups) group.setDelay(1000);
  await callAction(ada, "delete_car", car);
  if (!IS_CONTROL) await teleportPlayer(ada, 1500, 1500);
  expectEqual(`whether the deleted car's plate is taken in round ${round}`, await callAction(ada, "is_plate_taken", `plate ${round}`), false);
}
