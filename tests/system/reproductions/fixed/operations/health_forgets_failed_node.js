// The status forgets a failed node that nothing has replaced, and keeps reporting one that a new process has replaced.
import { Cluster, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";
import { openHealthPage } from "../../harness/pages.js";

const cluster = await Cluster.start({ shardCount: 2, nodeCount: 4, hasConsole: true });
async function expectFailedNodes(description, expected) {
  const listNames = async () => (await cluster.requireApi("status")).problems.flatMap((text) => text.match(/^node (.*) has failed/)?.[1] ?? []).sort();
  await pollCondition(async () => (await listNames()).join() === expected.join(), 20_000);
  expectEqual(`the failed nodes after ${description}`, await listNames(), expected);
}
const hasNode = async (shard, name) => (await cluster.fetchStatus(shard)).nodes.some((node) => node.node_name === name && !node.is_closed);

await cluster.stopProcesses("node-2");
await expectFailedNodes("a crash", ["node-2"]);
cluster.commandLines.set("pooled", ["simulate", "--name", "pooled", ...cluster.getAccessOptions(0, "simulation")]);
cluster.startProcesses("pooled");
await expectFailedNodes("the start of a replacement", []);

const otherShard = (await hasNode(0, "pooled")) ? 1 : 0;
const stoppedNames = otherShard === 1 ? ["node-1", "node-3"] : ["node-0"];
cluster.sendSignal(stoppedNames, "SIGSTOP");
await waitUntil("the pooled node has changed its shard", () => hasNode(otherShard, "pooled"));
const restartedNames = [...cluster.listReplicaNames(otherShard), "console"];
await cluster.stopProcesses(restartedNames, "SIGTERM");
cluster.startProcesses(restartedNames);
await cluster.waitForConsole();
await cluster.waitForHistory(await cluster.connectClient("ada"));
await expectFailedNodes("a move of the pooled node and a restart", stoppedNames);
cluster.sendSignal(stoppedNames, "SIGCONT");
await expectFailedNodes("their return", []);

await cluster.stopProcesses("node-3");
const page = await openHealthPage(cluster);
await page.getByRole("button", { name: "Dismiss node-3" }).click();
await page.getByRole("button", { name: "Confirm" }).click();
await expectFailedNodes("a dismissal", []);
cluster.startProcesses("node-3");
await waitUntil("node-3 has returned", () => hasNode(1, "node-3"));
await cluster.stopProcesses("node-3");
await expectFailedNodes("a second failure of the dismissed node", ["node-3"]);
