// The steps of "Moving from one machine to several" issue join tokens while cluster.toml has only the former replicas,
// although the new ones are voters. At its first restart after the move, a node with such a token never joins, and logs
// nothing. --control issues the token after step 3.
import fs from "node:fs";
import { Cluster, IS_CONTROL, allocateAddress, expectEqual, pollCondition, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start();
const formerAddresses = [...cluster.replicas];
const hasNode = async (name) => (await cluster.fetchStatus()).nodes?.some((node) => node.node_name === name && !node.is_closed);
async function startJoinedNode() {
  cluster.environments.set("joined-node", { NIMBARA_JOIN_TOKEN: await requireCommand("join-token", "host1-simulation", cluster.directory) });
  cluster.commandLines.set("joined-node", ["simulate", "--name", "joined-node"]);
  cluster.startProcesses("joined-node");
  if (!(await pollCondition(() => hasNode("joined-node"), 20_000))) throw new Error("joined-node has opened no first session");
}

// Step 1.
const newAddresses = formerAddresses.map(allocateAddress);
for (const [index, address] of newAddresses.entries()) {
  cluster.defineReplica(`new-replica-${index}`, address, 0);
  cluster.startProcesses(`new-replica-${index}`);
  await cluster.waitForVoters(0, 4 + index);
}
// Step 2.
if (!IS_CONTROL) await startJoinedNode();
// Step 3.
const file = `${cluster.directory}/cluster.toml`;
fs.writeFileSync(file, formerAddresses.reduce((text, address, index) => text.replace(address, newAddresses[index]), fs.readFileSync(file, "utf8")));
for (const address of formerAddresses) await requireCommand("remove-replica", address, cluster.directory);
if (IS_CONTROL) await startJoinedNode();
// Step 4.
await cluster.stopProcesses([...cluster.listReplicaNames(0), "node-0"], "SIGTERM");

await cluster.stopProcesses("joined-node");
await pollCondition(async () => !(await hasNode("joined-node")), 10_000);
const logLength = cluster.readLog("joined-node").length;
cluster.startProcesses("joined-node");
const hasJoined = await pollCondition(() => hasNode("joined-node"), 15_000);
console.log(`the restarted node has logged: ${JSON.stringify(cluster.readLog("joined-node").slice(logLength))}`);
expectEqual("whether the restarted node has a session within 15 s", hasJoined, true);
