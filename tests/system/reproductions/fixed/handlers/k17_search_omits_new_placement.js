// An edit places a well in district 1 while the links between the two shards are cut. A script in district 0 finds it by its key, but 2 s
// later find_nearby beside the well answers at once without it. --control omits the cut.
import { Cluster, IS_CONTROL, callAction, expectEqual, runCommand, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

let proxyGroups;
const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("has_well", function() return nimbara.find_by_key("well") ~= nil end)
nimbara.define_action("count_props", function(player) return #nimbara.find_nearby(player, 20, {kind = "prop"}) end)`,
configureProcesses: async (stoppedCluster) => {
  proxyGroups = await Promise.all([0, 1].flatMap((shard) => stoppedCluster.listReplicaNames(shard).map((name) => stoppedCluster.addProxies(name, 1 - shard))));
} });
const [searcher, clerk] = await cluster.connectClients("searcher", "clerk");
await teleportPlayer(searcher, 1800, 1002);
await sleep(500);
await callAction(searcher, "count_props");

if (!IS_CONTROL) for (const group of proxyGroups) group.stallTraffic();
cluster.writeFiles({ "world/well.toml": '[placements.well]\ntype = "prop"\nposition_m = [1800, 1000]\nunique_key = "well"' });
void runCommand("apply", cluster.directory);
await waitUntil("a script finds the well by its key", () => callAction(clerk, "has_well"));
await sleep(2000);
setTimeout(() => proxyGroups.forEach((group) => group.resumeTraffic()), 3000);
expectEqual("the number of props beside the well", await callAction(searcher, "count_props"), 1);
