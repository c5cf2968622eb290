// The console's character is registered at a spawn point, so its first command waits while that district is down.
import { COMMON_SCRIPT, Cluster, expectEqual, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, files: {
  "world.toml": "bounds_m = [0, 0, 4000, 2000]\n[[spawn_points]]\nposition_m = [3900, 1000]\n",
  "scripts/common.lua": COMMON_SCRIPT,
} });
await teleportPlayer(await cluster.connectClient("cheater"), 100, 1000);
await cluster.waitUntilConsoleShowsShard("cheater", 0);
await cluster.stopProcesses(cluster.listReplicaNames(1));
expectEqual("the status of a kick in district 0", (await cluster.callApi("kick", { account: "cheater", reason: "cheating" })).status, 200);
