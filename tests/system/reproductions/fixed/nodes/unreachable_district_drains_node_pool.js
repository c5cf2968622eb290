// While the pooled nodes can't reach the replicas of one district, the pool sends that district another node every second,
// until the healthy district has one node left, without a spare. --control kills those replicas instead.
import { Cluster, IS_CONTROL, expectAtMost, sleep, waitUntil } from "../../harness/index.js";

const NODE_COUNT = 12;
const proxyGroups = [];
const cluster = await Cluster.start({
  shardCount: 2,
  nodeCount: NODE_COUNT,
  configureProcesses: async (city) => {
    for (let index = 0; index < NODE_COUNT; ++index) {
      const name = `node-${index}`;
      city.commandLines.set(name, ["simulate", "--name", name, ...city.getAccessOptions(0, "simulation")]);
      proxyGroups.push(await city.addProxies(name, 1));
    }
  },
});
// The number of nodes that the leaders of shard 0 have sent to shard 1.
const countMoves = () => cluster.listReplicaNames(0).map((name) => cluster.readLog(name)).join("").split("moves to shard 1").length - 1;
await waitUntil("shard 0 has at least 5 nodes", async () => (await cluster.fetchStatus(0)).nodes.length >= 5);
const initialMoveCount = countMoves();

if (IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(1));
else for (const proxies of proxyGroups) proxies.stallTraffic();
await sleep(15_000);
// An idle district needs 2 nodes.
expectAtMost("the number of nodes that the healthy district has given to the unreachable one", countMoves() - initialMoveCount, 2);
