// Nodes of two shards have one name, and that of shard 0 is its last. The console reports REFUSED, but drains the other.
// --control gives the node of shard 1 another name.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, configureProcesses: (cluster) =>
  cluster.commandLines.set("second", ["simulate", "--name", IS_CONTROL ? "second" : "node-0", "--shard", 1, ...cluster.getAccessOptions(1, "simulation")]) });
await sleep(2000);
const { status } = await cluster.callApi("drain", { node: "node-0" });
expectEqual("whether a node exits after a refused drain", status !== 200 && (await pollCondition(() => !cluster.isRunning("second"), 8000)), false);
