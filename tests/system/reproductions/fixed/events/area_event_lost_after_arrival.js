// A player teleports into another district while its gateway's link to the former shard is delayed by 100 ms. Chat
// beside it, saved after its arrival, is lost without the gap flag. --control omits the delay.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, recordChat, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("gateway-0", 0)) });
const speaker = await cluster.connectClient("speaker", { gateways: [cluster.gateways[1]] });
const [listener, bystander] = await Promise.all(["listener", "bystander"].map((name) => cluster.connectClient(name, { gateways: [cluster.gateways[0]] })));
await teleportPlayer(speaker, 1700, 300);
await teleportPlayer(bystander, 1700, 1700); // It keeps the listener's gateway linked to shard 1.
await sleep(3000);
const chat = recordChat(listener);
if (!IS_CONTROL) proxies.setDelay(100);
teleportPlayer(listener, 1702, 300);
await new Promise((resolve) => speaker.on("add", resolve));
const texts = ["0", "1", "2", "3", "4"];
for (const text of texts) await requireOk(speaker.actions.chat(text));
await pollCondition(() => chat.texts.length === texts.length, 5000);
expectEqual("the listener's chat", chat, { texts, hasEventGap: false });
