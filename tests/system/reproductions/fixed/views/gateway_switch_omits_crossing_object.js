// After a gateway switch, the first frame omits an object that is crossing a border. The source shard's
// links to the destination are delayed, so that objects are always in transit. --control has one shard.
import { Cluster, IS_CONTROL, expectEqual, makeBorderTraffic, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: IS_CONTROL ? 1 : 2, gatewayCount: 2, tables: makeBorderTraffic(300), async configureProcesses(cluster) {
  for (const name of IS_CONTROL ? [] : cluster.listReplicaNames(0)) (await cluster.addProxies(name, 1)).setDelay(100);
} });
const client = await cluster.connectClient("observer");
await teleportPlayer(client, 990, 500);
let removalCount = 0;
client.on("remove", () => ++removalCount);
for (let switchCount = 0; switchCount < 40; ++switchCount) {
  await waitUntil("the client has a standby and every vehicle", () => client.standbyGateway && client.objects.size === 301);
  const name = cluster.getGatewayName(client.activeGateway);
  removalCount = 0;
  await cluster.stopProcesses(name);
  cluster.startProcesses(name);
  await sleep(1000);
  expectEqual("the number of vehicles that left the view", removalCount, 0);
}
