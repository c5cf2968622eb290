// After a leader change, `drain` reports "no log leader has a node named" for a node whose session is open, until
// that node has attached to the new leader. --control omits the leader change.
import { Cluster, IS_CONTROL, expectEqual, runCommand, sleep, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ nodeCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("node-0", 0)) });
proxies.setDelay(5);
const findSession = async () => (await cluster.fetchStatus()).nodes.find((node) => node.node_name === "node-0")?.session;
for (let attemptIndex = 0; attemptIndex < 6; ++attemptIndex) {
  if (!cluster.isRunning("node-0")) cluster.startProcesses("node-0");
  await cluster.waitForVoters(0, 3);
  await sleep(1000);
  const session = await waitUntil("node-0 has a session", findSession);
  const leaderName = await cluster.findLeaderName();
  if (!IS_CONTROL) cluster.sendSignal(leaderName, "SIGSTOP");
  const { exitCode, stderr } = await runCommand("drain", "node-0", cluster.directory);
  cluster.sendSignal(leaderName, "SIGCONT");
  const isDenied = stderr.includes("no log leader has a node") && (await findSession()) === session;
  expectEqual(`whether drain denies a node with an open session (${stderr.trim()})`, isDenied, false);
  if (exitCode === 0) await waitUntil("node-0 has exited", () => !cluster.isRunning("node-0"));
}
