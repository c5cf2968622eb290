// With a round trip of 520 ms between a node and the neighbouring shard, its players never cross the border, and
// find_nearby never completes. The district's healthy node does not take over. --control omits the delay.
// Variants: --search
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, hasOption, pollCondition, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("node-0", 1)),
  script: 'nimbara.define_action("search", function(player) return #nimbara.find_nearby(player, 5) end)' });
const client = await cluster.connectClient("walker");
await teleportPlayer(client, hasOption("--search") ? 800 : 990, 500);
cluster.commandLines.set("spare", ["simulate", "--name", "spare", "--shard", 0, ...cluster.getAccessOptions(0, "simulation")]);
cluster.startProcesses("spare");
await waitUntil("shard 0 has two nodes", async () => (await cluster.fetchStatus(0)).nodes.length === 2);
await sleep(2000);
if (!IS_CONTROL) proxies.setDelay(260);
await sleep(2000);
if (hasOption("--search")) {
  expectEqual("the result of find_nearby", await awaitResultCode(client.actions.call("search"), 30_000), "ok");
} else {
  client.move({ x: 8, y: 0 });
  expectEqual("whether the player crosses the border within 30 s", await pollCondition(() => client.self.x > 1010, 30_000), true);
}
