// Nodes of two shards have one name, and that of shard 0 is its last. If the replicas pause for 1.5 s, it asks both
// shards, reports REFUSED, and drains the other node. --control omits the pause.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, configureProcesses: (cluster) =>
  cluster.commandLines.set("second", ["simulate", "--name", "node-0", "--shard", 1, ...cluster.getAccessOptions(1, "simulation")]) });
await sleep(2000);
const replicaNames = [0, 1].flatMap((shard) => cluster.listReplicaNames(shard));
if (!IS_CONTROL) cluster.sendSignal(replicaNames, "SIGSTOP");
const response = cluster.callApi("drain", { node: "node-0" });
await sleep(1500);
cluster.sendSignal(replicaNames, "SIGCONT");
const { status, body } = await response;
console.log(status, body);
expectEqual("whether a node exits after a refused drain", status !== 200 && (await pollCondition(() => !cluster.isRunning("second"), 8000)), false);
