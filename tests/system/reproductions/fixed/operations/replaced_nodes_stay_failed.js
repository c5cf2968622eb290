// After a power loss, every process starts again, and the nodes have new default names (HOST-PID). The city is healthy, but
// `status` reports the former nodes as failed until staff dismiss them. --control keeps the nodes' names.
// With --leader-change, the leader that has opened the new sessions restarts before it takes the former ones over.
// Variants: --leader-change
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ nodeCount: 2, hasConsole: true, configureProcesses(cluster) {
  for (const name of IS_CONTROL ? [] : ["node-0", "node-1"]) cluster.commandLines.get(name).splice(1, 2); // Removes --name.
} });
const ada = await cluster.connectClient("ada");
await cluster.stopAllProcesses();
cluster.startProcesses([...cluster.commandLines.keys()]);
if (process.argv.includes("--leader-change")) {
  const nodeNames = ["node-0", "node-1"].map((name) => `-${cluster.getProcessId(name)}`);
  const { replicas } = await waitUntil("a new node has a session", async () =>
    (await cluster.fetchStatuses()).find(({ nodes }) => nodes?.some(({ node_name: name }) => nodeNames.some((suffix) => name?.endsWith(suffix)))));
  const leaderName = `replica-${cluster.replicas.indexOf(replicas.find((replica) => replica.is_leader).address)}`;
  await cluster.stopProcesses(leaderName);
  cluster.startProcesses(leaderName);
}
await callAction(ada, "ping");
await sleep(5000); // Exceeds the timeout of the former sessions.
await cluster.waitForHistory(ada);
const { problems, shards } = await cluster.requireApi("status");
expectEqual("the states of the nodes", shards[0].nodes.map(({ state }) => state), ["running", "running"]);
expectEqual("the problems about failed nodes", problems.filter((problem) => problem.includes("has failed")), []);
