// After the three replicas of shard 1 have moved, a restarted console never works again. --control moves two.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
await teleportPlayer(await cluster.connectClient("bob"), 1900, 1900);
for (const index of IS_CONTROL ? [3, 4] : [3, 4, 5]) await cluster.moveReplica(index);
await cluster.stopProcesses("console", "SIGTERM");
cluster.startProcesses("console");
await waitUntil("the console listens", () => cluster.callApi("players").catch(() => null));
expectEqual("whether the console answers within 15 s", await pollCondition(async () => (await cluster.callApi("players")).status === 200, 15_000), true);
