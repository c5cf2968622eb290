// `drain` ignores the request's deadline, and waits 5 s for each stopped shard. --control stops one shard.
import { Cluster, IS_CONTROL, expectAtMost, expectEqual, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, nodeCount: 8, hasConsole: true });
await cluster.requireApi("status");
await cluster.stopProcesses((IS_CONTROL ? [0] : [0, 1, 2]).flatMap((shard) => cluster.listReplicaNames(shard)));
const startTime = performance.now();
const { status } = await cluster.callApi("drain", { node: "node-3" });
expectAtMost("the duration of the request in ms", performance.now() - startTime, 11_000);
expectEqual("the status", status, 200);
expectEqual("whether the node exits", await pollCondition(() => !cluster.isRunning("node-3"), 60_000), true);
