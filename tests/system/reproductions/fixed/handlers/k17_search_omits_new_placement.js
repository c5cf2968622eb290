// An edit places a well in district 1 while the links between the two shards are cut. Shard 0 has saved it, but 2 s
// later find_nearby beside the well answers at once without it. --control omits the cut.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

let proxyGroups;
const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("count_props", function(player) return #nimbara.find_nearby(player, 20, {kind = "prop"}) end)`,
configureProcesses: async (stoppedCluster) => {
  proxyGroups = await Promise.all([0, 1].flatMap((shard) => stoppedCluster.listReplicaNames(shard).map((name) => stoppedCluster.addProxies(name, 1 - shard))));
} });
const searcher = await cluster.connectClient("searcher");
await teleportPlayer(searcher, 1800, 1002);
await sleep(500);
await callAction(searcher, "count_props");

if (!IS_CONTROL) for (const group of proxyGroups) group.stallTraffic();
cluster.writeFiles({ "world/well.toml": '[placements.well]\ntype = "prop"\nposition_m = [1800, 1000]\nunique_key = "well"' });
cluster.commandLines.set("apply", ["apply", cluster.directory]);
cluster.startProcesses("apply");
await waitUntil("shard 0 has saved the well", () => cluster.readLog("apply").includes("new placements: 1."));
await sleep(2000);
setTimeout(() => proxyGroups.forEach((group) => group.resumeTraffic()), 3000);
expectEqual("the number of props beside the well", await callAction(searcher, "count_props"), 1);
