// Every process is killed and restarted twice, the second time as soon as the new nodes have sessions. The nodes have new default names each time.
// The city is healthy, but `status` reports former nodes as failed until staff dismiss them. --control waits 8 s before the second restart.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const nodeNames = ["node-0", "node-1", "node-2"];
const cluster = await Cluster.start({ nodeCount: nodeNames.length, hasConsole: true, configureProcesses(city) {
  for (const name of nodeNames) city.commandLines.get(name).splice(1, 2); // Removes --name.
} });
const ada = await cluster.connectClient("ada");
async function restartCity() {
  await cluster.stopAllProcesses();
  cluster.startProcesses([...cluster.commandLines.keys()]);
  await waitUntil("every new node has a session", async () => {
    const nodes = (await cluster.fetchStatuses())[0]?.nodes ?? [];
    return nodeNames.every((name) => nodes.some((node) => node.node_name?.endsWith(`-${cluster.getProcessId(name)}`)));
  });
}
await sleep(2000);
await restartCity();
if (IS_CONTROL) await sleep(8000);
await restartCity();
await callAction(ada, "ping");
await sleep(7000); // Exceeds the timeout of the former sessions.
await cluster.waitForHistory(ada);
const { problems, shards } = await cluster.requireApi("status");
expectEqual("the states of the nodes", shards[0].nodes.map(({ state }) => state), nodeNames.map(() => "running"));
expectEqual("the problems about failed nodes", problems.filter((problem) => problem.includes("has failed")), []);
