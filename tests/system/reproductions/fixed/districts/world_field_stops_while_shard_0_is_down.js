// While shard 0 is down, an assignment of a world field in one running district reaches no other running district.
// --control stops shard 2 instead, which has no part in the assignment either.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({
  shardCount: 4,
  tables: '[world_fields]\nweather = { type = "text", default = "clear" }',
  script: `
nimbara.define_action("set_weather", function(_, weather) nimbara.set_world_field("weather", weather) end)
nimbara.define_action("get_weather", function() return nimbara.get_world_field("weather") end)`,
});
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(ada, 100, 1900); // District 1.
await teleportPlayer(bob, 1900, 1900); // District 3.
await sleep(2000);

await cluster.stopProcesses(cluster.listReplicaNames(IS_CONTROL ? 2 : 0));
await callAction(ada, "set_weather", "rain");
await pollCondition(async () => (await sleep(200), await callAction(bob, "get_weather")) === "rain", 10_000);
expectEqual("the weather that a script in district 3 reads after 10 s", await callAction(bob, "get_weather"), "rain");
