// `drain` exits with 0 while the node's link stalls. The node then opens a new session and serves on.
// --control omits the stall.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, runCommand, waitUntil } from "../harness/index.js";

let proxies;
const cluster = await Cluster.start({ nodeCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("node-0", 0)) });
await waitUntil("both nodes have a session", async () => (await cluster.fetchStatus()).nodes.length === 2);
if (!IS_CONTROL) {
  proxies.stallTraffic();
  const { exitCode } = await runCommand("drain", "node-0", cluster.directory, "--timeout", 4);
  expectEqual("the exit code of a drain that has not reached the node", exitCode, 1);
  proxies.resumeTraffic();
}
await waitUntil("a drain has reached the node", async () =>
  !cluster.isRunning("node-0") || (await runCommand("drain", "node-0", cluster.directory)).exitCode === 0);
expectEqual("whether the drained node has exited", await pollCondition(() => !cluster.isRunning("node-0"), 15_000), true);
