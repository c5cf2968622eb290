// Both nodes of a district have the same round trip to the neighbouring shard, which alternates between 300 and 560 ms.
// Areas move between them in most cycles, although neither node is faster. --control keeps 300 ms.
// Takes about 60 s.
import { Cluster, IS_CONTROL, expectAtMost, sleep, teleportPlayer } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, nodeCount: 3, configureProcesses: async (cluster) => {
  for (const name of ["node-0", "node-2"]) proxyGroups.push(await cluster.addProxies(name, 1));
} });
const client = await cluster.connectClient("walker");
await teleportPlayer(client, 900, 500);
client.move({ x: 0, y: 0.1 });
for (let index = 0; index < 16; ++index) {
  for (const proxies of proxyGroups) proxies.setDelay(index % 2 && !IS_CONTROL ? 280 : 150);
  await sleep(3500);
}
const log = cluster.listReplicaNames(0).map((name) => cluster.readLog(name)).join("");
const moveCount = new Set(log.match(/move at index \d+/g)).size;
console.log(`map changes: ${new Set(log.match(/(move|split|merge) at index \d+/g)).size}`);
expectAtMost("the number of records that move areas in 8 cycles", moveCount, 2);
