// A claim is refused although the deletion of the key's owner was confirmed before it, in another district.
// --control omits the stall of that district's links to shard 0.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, PLATE_WORLD, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, ...PLATE_WORLD, async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(1)) proxyGroups.push(await cluster.addProxies(name, 0));
} });
const [owner, claimant] = await cluster.connectClients("ada", "bob");
const awaitOutcome = (player, car) => waitUntil("the claim has an outcome", () => callAction(player, "get_outcome", car));
await teleportPlayer(owner, 1800, 200);
const car = await callAction(owner, "create_car", "plate");
assert.equal(await awaitOutcome(owner, car), "granted");
await sleep(1000);
for (const proxies of IS_CONTROL ? [] : proxyGroups) proxies.stallTraffic();
await callAction(owner, "delete_car", car);
const newCar = await callAction(claimant, "create_car", "plate");
await sleep(1000);
for (const proxies of proxyGroups) proxies.resumeTraffic();
expectEqual("the outcome of the later claim", await awaitOutcome(claimant, newCar), "granted");
