// The disks of one district hang, while its leader still answers pings. In the healthy district every round of barriers then takes
// 3 s, and a join that arrives during a round waits for two, so input waits almost 6 s. --control omits the hang.
import { hasStalledCall, prepareSyncStalls, startStall } from "../../harness/disk_faults.js";
import { Cluster, IS_CONTROL, expectAtMost, requireOk, sleep, waitUntil } from "../../harness/index.js";

const configureProcesses = (cluster) => prepareSyncStalls(cluster, cluster.listReplicaNames(1), "data");
const cluster = await Cluster.start({ shardCount: 2, configureProcesses, tables: "[channels.trade]\nis_open = true" });
const [ada, bob] = await cluster.connectClients("ada", "bob");
for (const name of IS_CONTROL ? [] : cluster.listReplicaNames(1)) startStall(cluster, name);
await requireOk(ada.actions.joinChannel("trade"));
await waitUntil("a sync hangs", () => IS_CONTROL || cluster.listReplicaNames(1).some((name) => hasStalledCall(cluster, name)));
void ada.actions.leaveChannel("trade");
await sleep(200);
const startTime = performance.now();
await requireOk(bob.actions.joinChannel("trade"));
expectAtMost("the duration of bob's join in ms", Math.round(performance.now() - startTime), 5000);
