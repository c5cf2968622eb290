// A moving player teleports across the border repeatedly while the feed of shard 1 lags by 200 ms. The container that
// is coupled to it leaves its view for a frame. --control omits the lag.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, teleportPlayer } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("gateway-0", 1)),
  script: 'nimbara.define_action("attach_container", function(player) nimbara.couple(nimbara.create_object("container", {position = player}), player) end)' });
const client = await cluster.connectClient("carrier");
await teleportPlayer(client, 995, 500);
await callAction(client, "attach_container");
await findObject(client, "container");
let removalCount = 0;
client.on("remove", () => ++removalCount);
if (!IS_CONTROL) proxies.setDelay(200);
client.move({ x: 0, y: 0.1 });
for (let trial = 0; trial < 20; ++trial) {
  for (const x of [1700, 300, 1100, 995]) await teleportPlayer(client, x, 500);
  expectEqual("the number of removals from the view", removalCount, 0);
}
