// A gateway that receives a neighbouring shard's area events late judges them by the listeners' present
// positions. --control omits the stall of its link.
import { Cluster, IS_CONTROL, expectEqual, recordChat, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("gateway-0", 1)) });
const speaker = await cluster.connectClient("speaker", { gateways: cluster.gateways.slice(1) });
const [arriving, leaving] = await Promise.all(["arriving", "leaving"].map((account) => cluster.connectClient(account, { gateways: cluster.gateways.slice(0, 1) })));
await teleportPlayer(speaker, 1020, 50);
for (let trial = 0; trial < 5; ++trial) {
  await Promise.all([teleportPlayer(arriving, 966, 50), teleportPlayer(leaving, 1010, 50)]);
  await sleep(2000);
  const [distantChat, nearChat] = [arriving, leaving].map(recordChat);
  if (!IS_CONTROL) proxies.stallTraffic();
  await requireOk(speaker.actions.chat("the code is 4711"));
  await sleep(1400);
  await Promise.all([teleportPlayer(arriving, 1010, 50), teleportPlayer(leaving, 966, 50)]);
  await sleep(100);
  proxies.resumeTraffic();
  await sleep(4000);
  expectEqual("the chat of the player who stood 54 m away", distantChat.texts, []);
  expectEqual("the chat of the player who stood 10 m away", nearChat, { texts: ["the code is 4711"], hasEventGap: false });
}
