// The replicas are 180 ms apart. One site hangs, with the leader of shard 1 and the pooled nodes of
// district 0. The pool orders two moves during the election of shard 1, which no leader receives, and then gives district 0
// no node for 20 s, although shard 1 has idle spares. --control leaves that leader running.
import { IS_CONTROL, awaitResultCode, expectAtMost, sleep, waitUntil } from "../../harness/index.js";
import { isReplica, startProxiedCluster } from "../../harness/latency.js";

const NODE_COUNT = 8;
const { cluster, setRoundTrips } = await startProxiedCluster({ shardCount: 2, nodeCount: NODE_COUNT, configureProcesses(city) {
  for (let index = 0; index < NODE_COUNT; ++index) {
    city.commandLines.set(`node-${index}`, ["simulate", "--name", `node-${index}`, ...city.getAccessOptions(0, "simulation")]);
  }
} });
const ada = await cluster.connectClient("ada");
setRoundTrips((source) => (isReplica(source) ? 180 : 0));
for (let attempt = 0; attempt < 3; ++attempt) {
  await cluster.waitForVoters(1, 3);
  await sleep(6000);
  const [{ nodes }] = await waitUntil("shard 1 has at least 3 nodes", async () => {
    const statuses = await cluster.fetchStatuses();
    return statuses[1]?.nodes.length >= 3 && statuses;
  });
  const names = [...(IS_CONTROL ? [] : [await cluster.findLeaderName(1)]), ...nodes.map((node) => node.node_name)];
  const startTime = performance.now();
  cluster.sendSignal(names, "SIGSTOP");
  const code = await awaitResultCode(ada.actions.call("ping"), 40_000);
  const waitMs = Math.round(performance.now() - startTime);
  console.log({ code, waitMs });
  expectAtMost("the wait in ms of a player in district 0", waitMs, 10_000);
  await cluster.stopProcesses(names);
  cluster.startProcesses(names);
}
