// node-0 crashes and stays down. A planned restart of node-1 under its own name then removes that failure from `status`, which
// reports no problem. --control omits the restart.
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ nodeCount: 3, hasConsole: true });
const ada = await cluster.connectClient("ada");
const listFailedNodes = async () => (await cluster.requireApi("status")).failed_nodes.map(({ name }) => name);
await cluster.stopProcesses("node-0");
await waitUntil("the console lists the failure", async () => (await listFailedNodes()).length > 0);
if (!IS_CONTROL) {
  await cluster.stopProcesses("node-1", "SIGTERM");
  cluster.startProcesses("node-1");
}
await waitUntil("two nodes serve", async () => (await cluster.requireApi("status")).shards[0].nodes.filter(({ state }) => state === "running").length === 2);
await cluster.waitForHistory(ada);
expectEqual("the failed nodes", await listFailedNodes(), ["node-0"]);
