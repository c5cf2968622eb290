// Three sites with a round trip of 200 ms have a replica, a node and a gateway each. The site with the leader, the player's
// node and its gateway is cut off, and input waits over 5 s.
// Needs an idle machine.
import { expectAtMost, sleep, waitUntil } from "../../harness/index.js";
import { cutLinks, getProcessIndex, startProxiedCluster } from "../../harness/latency.js";
import { trackInputDelay } from "../../harness/measurements.js";

const { cluster, links, setRoundTrips } = await startProxiedCluster({ gatewayCount: 3 });
await cluster.waitForVoters(0, 3);
const leaderSite = getProcessIndex(await cluster.findLeaderName());
// The player's node is the first one, which keeps the whole idle district.
const getSite = (name) => (name.startsWith("node") ? (leaderSite + getProcessIndex(name)) % 3 : getProcessIndex(name));
const ada = await cluster.connectClient("ada", { gateways: [0, 1, 2].map((offset) => cluster.gateways[(leaderSite + offset) % 3]) });
for (const name of ["node-1", "node-2"]) {
  cluster.commandLines.set(name, ["simulate", "--name", name, "--shard", 0, ...cluster.getAccessOptions(0, "simulation")]);
  (await cluster.addProxies(name, 0)).proxies.forEach((proxy, index) => links.push({ source: name, target: `replica-${index}`, proxy }));
  cluster.startProcesses(name);
}
await waitUntil("the shard has three nodes", async () => (await cluster.fetchStatus()).nodes.length === 3);
setRoundTrips((source, target) => (getSite(source) === getSite(target) ? 0 : 200));
await sleep(10_000); // The timeouts adapt to the round trip.

const site = getSite(await cluster.findLeaderName());
const getMaxDelayMs = trackInputDelay(ada);
cutLinks(links.filter(({ source, target }) => (getSite(source) === site) !== (getSite(target) === site)));
await sleep(10_000);
const delayMs = getMaxDelayMs();
console.log({ delayMs, isFirstSite: site === leaderSite });
expectAtMost("the player's longest wait in ms", delayMs, 5000);
