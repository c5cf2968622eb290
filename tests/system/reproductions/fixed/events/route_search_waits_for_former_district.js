// A player has left a district 5 s before that district stops. After a gateway restart its chat in the healthy district
// waits 3 s for the former shard's trail, which no event needs. --control omits the stop.
import { Cluster, IS_CONTROL, callAction, expectAtMost, expectEqual, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, script: `
nimbara.define_action("displace", function(_, target) nimbara.teleport(target, { x = 55, y = 50 }) end)` });
const listener = await cluster.connectClient("listener", { gateways: [cluster.gateways[0]] });
const speaker = await cluster.connectClient("speaker", { gateways: [cluster.gateways[1]] });
await teleportPlayer(listener, 1800, 1800);
await sleep(2000);
await teleportPlayer(listener, 52, 50);
await sleep(5000);
const chat = recordChat(listener);
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(1));
await cluster.stopProcesses("gateway-0");
await callAction(speaker, "displace", listener.self.id);
await requireOk(speaker.actions.chat("hello"));
cluster.startProcesses("gateway-0");
await waitUntil("the listener has resumed", () => listener.location.x === 55);
const resumeTime = performance.now();
await waitUntil("the chat or a gap arrives", () => chat.texts.length > 0 || chat.hasEventGap);
const delayMs = performance.now() - resumeTime;
expectEqual("the listener's chat", chat, { texts: ["hello"], hasEventGap: false });
expectAtMost("the chat's delay after the first frame in ms", delayMs, 2000);
