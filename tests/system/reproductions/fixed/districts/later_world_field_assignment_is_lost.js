// A confirmed assignment of a world field loses to one that was confirmed a second earlier, because a restarted shard
// dates it by a world clock that has stood still. The links between the shards have a round trip of 200 ms.
// In --control the shard is paused instead of killed, so its clock runs.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({
  shardCount: 2,
  tables: '[world_fields]\nweather = { type = "text", default = "clear" }',
  script: `
nimbara.define_action("set_weather", function(_, weather) nimbara.set_world_field("weather", weather) end)
nimbara.define_action("get_weather", function() return nimbara.get_world_field("weather") end)`,
  configureProcesses: async (cluster) => {
    for (const shard of [0, 1]) {
      for (const name of cluster.listReplicaNames(shard)) proxyGroups.push(await cluster.addProxies(name, 1 - shard));
    }
  },
});
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 1000);
await sleep(2000);
for (const proxies of proxyGroups) proxies.setDelay(100);

const replicas = cluster.listReplicaNames(1);
IS_CONTROL ? cluster.sendSignal(replicas, "SIGSTOP") : await cluster.stopProcesses(replicas);
await sleep(5000);
await callAction(ada, "set_weather", "rain");
await sleep(1000);
const assignment = callAction(bob, "set_weather", "snow");
IS_CONTROL ? cluster.sendSignal(replicas, "SIGCONT") : cluster.startProcesses(replicas);
await assignment;
await sleep(3000);
expectEqual("the weather in both districts", [await callAction(ada, "get_weather"), await callAction(bob, "get_weather")], ["snow", "snow"]);
