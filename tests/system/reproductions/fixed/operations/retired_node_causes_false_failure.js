// A node was retired with SIGTERM at any earlier time. After a later power loss, every process starts again, and the nodes have new default
// names. The city is healthy, but `status` reports a former node as failed until staff dismiss it. --control has no retired node.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ nodeCount: IS_CONTROL ? 2 : 3, hasConsole: true, configureProcesses(city) {
  for (const [name, commandLine] of city.commandLines) if (name.startsWith("node-")) commandLine.splice(1, 2); // Removes --name.
} });
const ada = await cluster.connectClient("ada");
if (!IS_CONTROL) await cluster.stopProcesses("node-2", "SIGTERM");
cluster.commandLines.delete("node-2");
await sleep(2000);
await cluster.stopAllProcesses();
cluster.startProcesses([...cluster.commandLines.keys()]);
await callAction(ada, "ping");
await sleep(5000); // Exceeds the timeout of the former sessions.
await cluster.waitForHistory(ada);
const { problems, shards } = await cluster.requireApi("status");
expectEqual("the states of the nodes", shards[0].nodes.map(({ state }) => state), ["running", "running"]);
expectEqual("the problems about failed nodes", problems.filter((problem) => problem.includes("has failed")), []);
