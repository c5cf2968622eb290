// While shard 1 is down, `remove-replica` in shard 0 waits for its whole timeout. --control leaves shard 1 running.
import { Cluster, IS_CONTROL, expectAtMost, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2 });
await cluster.waitForVoters(0, 3);
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(1));
const startTime = Date.now();
await requireCommand("remove-replica", cluster.replicas[0], cluster.directory, "--timeout", 60);
expectAtMost("the duration of remove-replica in ms", Date.now() - startTime, 40_000);
