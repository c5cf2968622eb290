// An action in district 1 deletes a car while the links between the two shards are cut. Its result is ok, but 2 s later
// find_by_key in district 0 still returns the car. --control omits the cut.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

let proxyGroups;
const cluster = await Cluster.start({ shardCount: 2, tables: '[placements.car]\ntype = "vehicle"\nposition_m = [1800, 1000]\nunique_key = "car"', script: `
nimbara.define_action("find_car", function() return nimbara.find_by_key("car") end)
nimbara.define_action("delete_car", function(_, car) nimbara.delete_object(car) end)
nimbara.define_action("has_car", function() return nimbara.find_by_key("car") ~= nil end)`,
configureProcesses: async (city) => {
  proxyGroups = await Promise.all([0, 1].flatMap((shard) => city.listReplicaNames(shard).map((name) => city.addProxies(name, 1 - shard))));
} });
const [searcher, owner] = await cluster.connectClients("searcher", "owner");
await teleportPlayer(owner, 1800, 1002);
await cluster.waitForObjects(1);
const car = await callAction(owner, "find_car");

if (!IS_CONTROL) for (const group of proxyGroups) group.stallTraffic();
await callAction(owner, "delete_car", car);
await sleep(2000);
setTimeout(() => proxyGroups.forEach((group) => group.resumeTraffic()), 3000);
expectEqual("whether the lookup finds the deleted car", await callAction(searcher, "has_car"), false);
