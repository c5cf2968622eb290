// One node is cut off from the neighbouring shard. Each stall of 1.2 s on the other node's link gives the cut-off node
// an area again, and its players' searches wait until it has lost that area. --control omits the stalls.
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectAtMost, sleep, teleportPlayer } from "../../harness/index.js";

const links = new Map();
const cluster = await Cluster.start({ shardCount: 2, nodeCount: 3, async configureProcesses(cluster) {
  for (const name of ["node-0", "node-2"]) links.set(name, await cluster.addProxies(name, 1));
}, script: 'nimbara.define_action("search", function(player) return #nimbara.find_nearby(player, 5) end)' });
const clients = await cluster.connectClients("ada", "bob");
await Promise.all(clients.map((client, index) => teleportPlayer(client, 990, 200 + 1600 * index)));
await sleep(3000);
links.get("node-0").stallTraffic();
await sleep(6000);
const countMapChanges = () => new Set(cluster.listReplicaNames(0).map((name) => cluster.readLog(name)).join("").match(/(split|move) at index \d+/g)).size;
const initialChangeCount = countMapChanges();
let maxLatencyMs = 0;
for (const client of clients) {
  setInterval(async () => {
    const startTime = performance.now();
    await callAction(client, "search");
    maxLatencyMs = Math.max(maxLatencyMs, Math.round(performance.now() - startTime));
  }, 200);
}
for (let round = 0; round < 5; ++round) {
  if (!IS_CONTROL) links.get("node-2").stallTraffic();
  await sleep(1200);
  links.get("node-2").resumeTraffic();
  await sleep(3000);
}
console.log(`longest search: ${maxLatencyMs} ms`);
expectAtMost("the number of further splits and moves", countMapChanges() - initialChangeCount, 0);
