// An action teleports a prop into a distant district while the links between the two shards are cut. Its result is ok, but
// 2 s later find_nearby at the destination answers at once without the prop. --control omits the cut.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

let proxyGroups;
const cluster = await Cluster.start({ shardCount: 2, tables: '[placements.statue]\ntype = "prop"\nposition_m = [1800, 1000]\nunique_key = "statue"', script: `
nimbara.define_action("find_statue", function() return nimbara.find_by_key("statue") end)
nimbara.define_action("move_statue", function(_, statue) nimbara.teleport(statue, {x = 55, y = 50}) end)
nimbara.define_action("count_props", function(player) return #nimbara.find_nearby(player, 20, {kind = "prop"}) end)`,
configureProcesses: async (city) => {
  proxyGroups = await Promise.all([0, 1].flatMap((shard) => city.listReplicaNames(shard).map((name) => city.addProxies(name, 1 - shard))));
} });
const [searcher, sculptor] = await cluster.connectClients("searcher", "sculptor");
await teleportPlayer(sculptor, 1800, 1002);
await cluster.waitForObjects(1);
const statue = await callAction(sculptor, "find_statue");
await callAction(searcher, "count_props");

if (!IS_CONTROL) for (const group of proxyGroups) group.stallTraffic();
await callAction(sculptor, "move_statue", statue);
await sleep(2000);
setTimeout(() => proxyGroups.forEach((group) => group.resumeTraffic()), 3000);
expectEqual("the number of props near the destination", await callAction(searcher, "count_props"), 1);
