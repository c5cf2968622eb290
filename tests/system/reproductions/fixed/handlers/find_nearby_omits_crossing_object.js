// find_nearby omits objects that are between two shards for over 250 ms. --control omits the stall of
// the links from shard 0 to shard 1.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeBorderTraffic, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, tables: makeBorderTraffic(40), async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(0)) proxyGroups.push(await cluster.addProxies(name, 1));
}, script: 'nimbara.define_action("count_vehicles", function(player) return #nimbara.find_nearby(player, 120, {kind = "npc_vehicle"}) end)' });
const client = await cluster.connectClient("observer");
await teleportPlayer(client, 990, 500);
await waitUntil("find_nearby has every vehicle", async () => (await callAction(client, "count_vehicles")) === 40);
for (const proxies of IS_CONTROL ? [] : proxyGroups) {
  proxies.stallTraffic();
  setTimeout(() => proxies.resumeTraffic(), 4000);
}
for (const deadline = performance.now() + 6000; performance.now() < deadline; await sleep(20)) {
  expectEqual("the number of vehicles within 120 m", await callAction(client, "count_vehicles"), 40);
}
