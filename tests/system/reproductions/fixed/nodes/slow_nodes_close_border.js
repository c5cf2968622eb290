// If every node of a district has a round trip above 500 ms to the neighbouring shard, no player crosses that border.
// --control omits the delay.
// Needs an idle machine.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("node-0", 1)) });
const client = await cluster.connectClient("walker");
await teleportPlayer(client, 990, 500);
if (!IS_CONTROL) proxies.setDelay(600);
await sleep(2000);
client.move({ x: 8, y: 0 });
expectEqual("whether the player crosses the border within 8 s", await pollCondition(() => client.self.x > 1010, 8000), true);
