// A pooled node whose assigned shard does not answer for 10 s dials the addresses of its command line again. If those
// replicas have moved since its start, it never joins any shard again. --control moves no replica.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, nodeCount: 4 });
const hasPooledNode = (status) => (status.nodes ?? []).some((node) => node.node_name === "pooled" && !node.is_closed);
await cluster.stopProcesses("node-2", "SIGTERM");
cluster.commandLines.set("pooled", ["simulate", "--name", "pooled", ...cluster.getAccessOptions(0, "simulation")]);
const link = await cluster.addProxies("pooled", 1);
cluster.startProcesses("pooled");
await waitUntil("the pooled node serves shard 0", async () => hasPooledNode(await cluster.fetchStatus(0)));
if (!IS_CONTROL) for (const index of [0, 1, 2]) await cluster.moveReplica(index);

link.stallTraffic();
await cluster.stopProcesses(["node-1", "node-3"]);
await waitUntil("the assignment times out", () => cluster.readLog("pooled").includes("asking the pool again"));
link.resumeTraffic();
expectEqual("whether the pooled node has a session 30 s after its link has recovered",
  await pollCondition(async () => (await cluster.fetchStatuses()).some(hasPooledNode), 30_000), true);
