// Two machines have one host name, so the unit nimbara-simulate@1 gives two nodes one name. The log accepts both.
// `drain` then says that the node is the last one of its shard. --control gives the second node another name.
import { Cluster, IS_CONTROL, expectEqual, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
cluster.commandLines.set("second-node", ["simulate", "--name", IS_CONTROL ? "node-1" : "node-0", ...cluster.getAccessOptions(0, "simulation")]);
cluster.startProcesses("second-node");
await waitUntil("the shard has two nodes", async () => (await cluster.fetchStatus()).nodes.length === 2);
const { stderr } = await runCommand("drain", "node-0", cluster.directory);
console.log(stderr);
expectEqual("whether drain calls one of two nodes the last", stderr.includes("last serving node"), false);
