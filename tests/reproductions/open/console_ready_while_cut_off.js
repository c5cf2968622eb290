// A console without a route to the replicas stays ready, and answers from old state. --control keeps the route.
import { Cluster, IS_CONTROL, ProxyGroup, allocateAddress, expectEqual, sleep, waitUntil } from "../harness/index.js";

const [metricsAddress, replicaMetricsAddress] = [allocateAddress(), allocateAddress()];
async function fetchMetric(address, name) {
  const metrics = await (await fetch(`http://${address}/metrics`)).text();
  return Number(new RegExp(`^nimbara_${name}\\S* (\\S+)`, "m").exec(metrics)[1]);
}
let proxies;
const cluster = await Cluster.start({ nodeCount: 16, hasConsole: true, async configureProcesses(cluster) {
  // The proxies listen at the replicas' addresses, and every process but the console bypasses them.
  const listenAddresses = cluster.replicas.map(allocateAddress);
  proxies = await ProxyGroup.start(listenAddresses, cluster.replicas);
  const overrides = cluster.replicas.flatMap((address, index) => ["--dial-override", address, listenAddresses[index]]);
  for (const [name, commandLine] of cluster.commandLines) commandLine.push(...(name === "console" ? ["--metrics", metricsAddress] : overrides));
  listenAddresses.forEach((address, index) => cluster.commandLines.get(`replica-${index}`).push("--listen", address));
  cluster.commandLines.get("replica-0").push("--metrics", replicaMetricsAddress);
} });
const client = await cluster.connectClient("ada");
client.move({ x: 0.5, y: 0 });
if (!IS_CONTROL) proxies.stallTraffic();
const fetchIndex = () => fetchMetric(replicaMetricsAddress, "replica_applied_index");
const firstIndex = await fetchIndex();
// The threshold of /readyz is 10,000 entries.
await waitUntil("the log has grown by 11,000 entries", async () => (await sleep(1000).then(fetchIndex)) > firstIndex + 11_000, 600_000);
const ageS = await fetchMetric(metricsAddress, "history_age_seconds");
expectEqual("whether the console is ready with a history older than 20 s", ageS > 20 && (await fetch(`http://${metricsAddress}/readyz`)).ok, false);
