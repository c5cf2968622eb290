// After a forced recovery of a city with one shard, a running gateway keeps the world field of a lost record, and sends it
// to new logins. It also ignores later assignments, until the world clock has passed the lost one.
// --control keeps the leader's disk, so the recovery loses no record.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ tables: '[world_fields]\nweather = { type = "text", default = "clear" }', script: `
nimbara.define_action("set_weather", function(_, weather) nimbara.set_world_field("weather", weather) end)
nimbara.define_action("get_weather", function() return nimbara.get_world_field("weather") end)` });
const alice = await cluster.connectClient("alice");
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  await sleep(15_000); // The survivor's world clock lacks this time.
  await callAction(alice, "set_weather", "rain");
});

const bob = await cluster.connectClient("bob");
await sleep(500);
console.log(`at a new login, scripts read ${await callAction(bob, "get_weather")}, and the client has ${bob.worldFields.weather}`);
await callAction(bob, "set_weather", "snow");
await sleep(2000);
expectEqual(`the client's weather, while scripts read ${await callAction(bob, "get_weather")},`, bob.worldFields.weather, "snow");
