// A replica that starts on a hung disk ignores SIGTERM indefinitely; docs/operations/operations.md promises an exit after 10 s.
// --control stalls the syncs after the start.
import { hasStalledCall, prepareSyncStalls, startStall } from "../../harness/disk_faults.js";
import { Cluster, IS_CONTROL, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";

const name = "replica-2";
const cluster = await Cluster.start({ configureProcesses: (cluster) => prepareSyncStalls(cluster, [name], "data") });
if (!IS_CONTROL) await cluster.stopProcesses(name);
startStall(cluster, name);
if (!IS_CONTROL) cluster.startProcesses(name);
await waitUntil("a sync has stalled", () => hasStalledCall(cluster, name));
cluster.sendSignal(name, "SIGTERM");
expectEqual("whether the replica exits within 20 s", await pollCondition(() => !cluster.isRunning(name), 20_000), true);
expectEqual("the exit code", cluster.exitCodes.get(name), IS_CONTROL ? 1 : 0);
