// Three sites with a round trip of 200 ms have a replica and a node each. The site with the leader, the player's node and
// its gateway is cut off, and input waits over 5 s. The standby gateway is at the site that loses a tied election.
// Needs an idle machine.
import { expectAtMost, sleep, waitUntil } from "../../harness/index.js";
import { cutLinks, getProcessIndex, startProxiedCluster } from "../../harness/latency.js";
import { trackInputDelay } from "../../harness/measurements.js";

const { cluster, links, setRoundTrips } = await startProxiedCluster({ gatewayCount: 2 });
await cluster.waitForVoters(0, 3);
const leaderSite = getProcessIndex(await cluster.findLeaderName());
const ada = await cluster.connectClient("ada");
const activeGatewayName = cluster.getGatewayName(ada.activeGateway);
function getSite(name) {
  if (name.startsWith("gateway")) return name === activeGatewayName ? leaderSite : leaderSite === 2 ? 1 : 2;
  // The player's node is the first one.
  return name.startsWith("node") ? (leaderSite + getProcessIndex(name)) % 3 : getProcessIndex(name);
}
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
