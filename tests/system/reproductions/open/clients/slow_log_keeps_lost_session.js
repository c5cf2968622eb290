// Every replica's syncs take 0.6 s, so the partitions run at 11%. A client disappears without a logout. The logout timer
// is documented to run on real time, but each step restarts it, so the character is still online after 90 s. With
// --latency the disks are fast, and the node and the replicas have round trips of 220 ms. --control has neither delay.
// Variants: --latency
// Takes about 100 s.
import { prepareSyncStalls, startStall } from "../../harness/disk_faults.js";
import { IS_CONTROL, expectEqual, hasOption, pollCondition, sleep, waitUntil } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  configureProcesses: (city) => prepareSyncStalls(city, city.listReplicaNames(0), "data", 600) });
const [observer, client] = await cluster.connectClients("observer", "ada");
const { id } = client.self;
await waitUntil("the observer sees the character", () => observer.objects.has(id));
if (hasOption("--latency") && !IS_CONTROL) {
  setRoundTrips((source) => (source.startsWith("gateway") ? 0 : 220));
} else if (!IS_CONTROL) {
  for (const name of cluster.listReplicaNames(0)) startStall(cluster, name);
  await waitUntil("the clock is dilated", () => observer.clockRate < 0.2);
}
await sleep(3000);
client.abortSession();
const isOffline = await pollCondition(() => !observer.objects.has(id), 90_000);
const status = await cluster.fetchStatus();
console.log(`Term ${status.term}, ${status.failover_count ?? 0} failovers, clock rate ${observer.clockRate}.`);
expectEqual("the logout within 90 s", isOffline, true);
