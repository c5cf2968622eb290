// With all nodes but one paused, the console's status names no problem. --control drains them instead.
import { Cluster, IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ nodeCount: 4, hasConsole: true });
cluster.sendSignal(["node-1", "node-2", "node-3"], IS_CONTROL ? "SIGTERM" : "SIGSTOP");
await waitUntil("one node is left", async () => (await cluster.fetchStatus()).nodes.length === 1);
await sleep(3000);
const { problems } = await cluster.requireApi("status");
expectEqual("whether the problems name node-1", JSON.stringify(problems).includes("node-1"), !IS_CONTROL);
