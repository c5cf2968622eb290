// One machine with the replicas of shard 1 and the nodes of district 0 fails. The pool orders two
// moves from the stopped shard, and counts them against district 0. Nodes that start 3.5 s later are sent to the stopped
// shard, and district 0 has no node for 10 s more. With --spare, the city has three shards, and no node restarts: district 1
// waits 20 s for a spare of the healthy shard 0. --control stops the replicas 3 s before the nodes.
// Variants: --spare
import { Cluster, IS_CONTROL, awaitResultCode, expectAtMost, hasOption, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const usesSpare = hasOption("--spare");
const shardCount = usesSpare ? 3 : 2;
const [healthyShard, stoppedShard] = [shardCount - 2, shardCount - 1];
const nodeCount = 5 * shardCount;
const cluster = await Cluster.start({ shardCount, nodeCount, sideM: 3000, configureProcesses(city) {
  for (let index = 0; index < nodeCount; ++index) {
    city.commandLines.set(`node-${index}`, ["simulate", "--name", `node-${index}`, ...city.getAccessOptions(0, "simulation")]);
  }
} });
const ada = await cluster.connectClient("ada");
if (usesSpare) await teleportPlayer(ada, 2900, 100);
await sleep(3000);
const nodeNames = await waitUntil("the shard that will stop has at least 4 nodes", async () => {
  const names = (await cluster.fetchStatuses()).map(({ nodes }) => nodes.map((node) => node.node_name));
  return names[stoppedShard]?.length >= 4 && names;
});
const failedNames = [...nodeNames[healthyShard], ...(usesSpare ? nodeNames[0].slice(2) : [])];

const replicaNames = cluster.listReplicaNames(stoppedShard);
if (IS_CONTROL) await cluster.stopProcesses(replicaNames).then(() => sleep(3000));
await cluster.stopProcesses([...(IS_CONTROL ? [] : replicaNames), ...failedNames]);
if (!usesSpare) {
  await sleep(3500);
  cluster.startProcesses(failedNames);
}
const startTime = performance.now();
const code = await awaitResultCode(ada.actions.call("ping"), 40_000);
const waitMs = Math.round(performance.now() - startTime);
console.log({ code, waitMs });
expectAtMost("the wait in ms of a player in a healthy district, while running nodes are available", waitMs, 5000);
