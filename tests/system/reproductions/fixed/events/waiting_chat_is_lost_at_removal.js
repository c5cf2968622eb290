// Channel chat waits while the link from the member's gateway to its shard stalls for 4 s. The member is removed 3 s after the
// chat's save, and does not get the chat. --control omits the stall.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, recordChat, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

let proxies;
const configureProcesses = async (cluster) => (proxies = await cluster.addProxies("gateway-0", 1));
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, configureProcesses, tables: "[channels.radio]\nis_open = true", script: `
nimbara.define_action("remove_member", function(_, member) nimbara.set_channel_membership(member, "radio", false) end)` });
const listener = await cluster.connectClient("listener", { gateways: [cluster.gateways[0]] });
const speaker = await cluster.connectClient("speaker", { gateways: [cluster.gateways[1]] });
for (const client of [listener, speaker]) await requireOk(client.actions.joinChannel("radio"));
await teleportPlayer(listener, 1800, 1800);
await sleep(1000);
const chat = recordChat(listener);
if (!IS_CONTROL) proxies.stallTraffic();
await requireOk(speaker.actions.chat("hello", "radio"));
await sleep(3000);
await requireOk(speaker.actions.call("remove_member", listener.self.id));
await sleep(1000);
proxies.resumeTraffic();
await requireOk(listener.actions.call("ping"));
await pollCondition(() => chat.texts.length > 0 || chat.hasEventGap, 20_000);
expectEqual("the listener's chat", chat, { texts: ["hello"], hasEventGap: false });
