// A follower whose disk has hung for 30 s still counts in log_tolerated_failures, and its /readyz is 200. With --majority
// both followers hang, so the shard saves nothing, and the metrics stay the same. --control pauses one follower instead.
// Variants: --majority
import { hasStalledCall, prepareSyncStalls, startStall } from "../../harness/disk_faults.js";
import { Cluster, IS_CONTROL, allocateAddress, expectEqual, hasOption, makeBorderTraffic, pollCondition, waitUntil } from "../../harness/index.js";

const metricsAddresses = new Map();
const cluster = await Cluster.start({
  tables: makeBorderTraffic(3),
  configureProcesses(cluster) {
    prepareSyncStalls(cluster, cluster.listReplicaNames(0), "data");
    for (const name of cluster.listReplicaNames(0)) {
      metricsAddresses.set(name, allocateAddress());
      cluster.commandLines.get(name).push("--metrics", metricsAddresses.get(name));
    }
  },
});
await cluster.waitForVoters(0, 3);
const leaderName = await cluster.findLeaderName();
const followerNames = cluster.listReplicaNames(0).filter((name) => name !== leaderName);
if (IS_CONTROL) {
  cluster.sendSignal(followerNames[0], "SIGSTOP");
} else {
  for (const name of followerNames.slice(0, hasOption("--majority") ? 2 : 1)) {
    startStall(cluster, name);
    await waitUntil("a sync has stalled", () => hasStalledCall(cluster, name));
  }
}
async function hasAlertCondition() {
  const metrics = await (await fetch(`http://${metricsAddresses.get(leaderName)}/metrics`)).text();
  return !/^nimbara_log_tolerated_failures 1$/m.test(metrics);
}
expectEqual("whether the condition of NimbaraNoRedundancy or NimbaraNoLeader holds", await pollCondition(hasAlertCondition, 30_000), true);
async function isUnready(name) {
  const response = await fetch(`http://${metricsAddresses.get(name)}/readyz`);
  return (await response.text()).includes("unsynced") && response.status === 503;
}
if (!IS_CONTROL) expectEqual("whether /readyz reports the stalled sync", await pollCondition(() => isUnready(followerNames[0]), 30_000), true);
