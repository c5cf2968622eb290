// A node whose link was slow for 3 s counts as cut off for 30 s more. So it takes no area from a node that is
// really cut off, and the border stays closed. --control omits the delay.
// Needs an idle machine.
import { Cluster, IS_CONTROL, expectAtMost, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const links = new Map();
const cluster = await Cluster.start({ shardCount: 2, nodeCount: 3, async configureProcesses(cluster) {
  for (const name of ["node-0", "node-2"]) links.set(name, await cluster.addProxies(name, 1));
} });
await cluster.stopProcesses("node-2", "SIGTERM"); // Makes node-0 the owner.
const client = await cluster.connectClient("walker");
await teleportPlayer(client, 990, 500);
cluster.startProcesses("node-2");
await sleep(3000);
if (!IS_CONTROL) links.get("node-0").setDelay(300);
await sleep(3000);
links.get("node-0").setDelay(0);
await sleep(3000);
links.get(IS_CONTROL ? "node-0" : "node-2").stallTraffic();
await sleep(1000);
const startTime = performance.now();
client.move({ x: 8, y: 0 });
await pollCondition(() => client.self.x > 1005, 60_000);
expectAtMost("the time in ms until the player has crossed the border", Math.round(performance.now() - startTime), 7000);
