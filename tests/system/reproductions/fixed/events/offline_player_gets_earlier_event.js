// A player logs in at a gateway whose link to the log is stalled. It then gets a channel message that was saved 0.6 s
// before its login began. --control omits the stall.
import { Cluster, IS_CONTROL, expectEqual, recordChat, requireOk, sleep, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ gatewayCount: 2, tables: "[channels.radio]\nis_open = true",
  configureProcesses: async (cluster) => (proxies = await cluster.addProxies("gateway-0", 0)) });
const [speaker, formerSession] = await Promise.all(["speaker", "listener"].map((name) => cluster.connectClient(name, { gateways: [cluster.gateways[1]] })));
for (const client of [speaker, formerSession]) await requireOk(client.actions.joinChannel("radio"));
await formerSession.logout();
if (!IS_CONTROL) proxies.stallTraffic();
await requireOk(speaker.actions.chat("while offline", "radio"));
await sleep(600);
const listener = cluster.startClient("listener", { gateways: [cluster.gateways[0]] });
const chat = recordChat(listener);
await sleep(100);
proxies.resumeTraffic();
await listener.ready;
await requireOk(speaker.actions.chat("while online", "radio"));
await waitUntil("the listener has the later message", () => chat.texts.includes("while online"));
expectEqual("the listener's chat", chat.texts, ["while online"]);
