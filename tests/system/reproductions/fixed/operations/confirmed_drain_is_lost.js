// `drain` exits with 0 while the node's link stalls. The node then opens a new session and serves on.
// --control omits the stall.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, runCommand, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ nodeCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("node-0", 0)) });
// Repeats the command until the leader has forwarded the request, which must precede the takeover.
const runAcceptedDrain = (isStalled) => waitUntil("the leader has accepted a drain", async () => {
  await waitUntil("both nodes have a session", async () => (await cluster.fetchStatus()).nodes.length === 2);
  if (isStalled) proxies.stallTraffic();
  const result = await runCommand("drain", "node-0", cluster.directory, "--timeout", isStalled ? 4 : 30);
  proxies.resumeTraffic();
  return (result.exitCode === 0 || result.stderr.includes("has not confirmed")) && result;
});
if (!IS_CONTROL) expectEqual("the exit code of a drain that has not reached the node", (await runAcceptedDrain(true)).exitCode, 1);
// The resumed link may deliver the first request.
if (!(await pollCondition(() => !cluster.isRunning("node-0"), 2000))) {
  expectEqual("the exit code of a drain without a stall", (await runAcceptedDrain(false)).exitCode, 0);
}
expectEqual("whether the drained node has exited", await pollCondition(() => !cluster.isRunning("node-0"), 15_000), true);
