// The round trip from every node and gateway to the leader rises to 300 ms, while their connections stay open. The other
// replicas are 0 ms from them. The leader stays, and `status` names no slow machine. In --control the node and the gateway
// restart after that change, so the same distance is measured on new connections.
// Takes about 55 s.
import { IS_CONTROL, callAction, expectEqual, pollCondition, sleep } from "../../harness/index.js";
import { isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({});
const ada = await cluster.connectClient("ada");
await sleep(8000);
const leaderName = await cluster.findLeaderName();
setRoundTrips((source, target) => (!isReplica(source) && target === leaderName ? 300 : 0));
if (IS_CONTROL) {
  await cluster.stopProcesses(["node-0", "gateway-0"]);
  cluster.startProcesses(["node-0", "gateway-0"]);
}
const startTime = performance.now();
const hasMoved = await pollCondition(async () => (await sleep(500), (await cluster.findLeaderName()) !== leaderName), 40_000);
const durationMs = Math.round(performance.now() - startTime);
await sleep(2000);
const sendTime = performance.now();
await callAction(ada, "ping");
console.log({ hasMoved, durationMs, actionWaitMs: Math.round(performance.now() - sendTime), slowMachines: (await cluster.fetchStatus()).slow_machines });
expectEqual("whether the leadership has moved within 40 s", hasMoved, true);
