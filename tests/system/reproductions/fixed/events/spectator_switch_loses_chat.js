// A service that spectates a player of another district loses that player's local chat in a gateway switch, without the gap flag.
// --control uses a player next to the target instead of the service.
import { Cluster, IS_CONTROL, expectEqual, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 3 });
const target = await cluster.connectClient("ada", { gateways: cluster.gateways.slice(2) });
await teleportPlayer(target, 1800, 1800);
const listener = await cluster.connectClient("listener", { claims: { service: !IS_CONTROL }, gateways: cluster.gateways.slice(0, 2), silenceTimeoutMs: 1000 });
const command = { staffName: "sam", reason: "report", type: { case: "spectate", value: {} } };
if (IS_CONTROL) await teleportPlayer(listener, 1801, 1800);
else await requireOk(listener.sendAction({ target: target.self.id, type: { case: "staff", value: command } }));
await waitUntil("the listener sees the target and has a standby", () => listener.objects.has(target.self.id) && listener.standbyGateway);
// The standby gateway is linked to the target's shard, but does not mirror the target.
await teleportPlayer(await cluster.connectClient("bystander", { gateways: [listener.standbyGateway] }), 1800, 100);
await sleep(1500);
const chat = recordChat(listener);
await requireOk(target.actions.chat("before"));
await waitUntil("the first text arrives", () => chat.texts.includes("before"));

const standbyAddress = listener.standbyGateway;
cluster.sendSignal(cluster.getGatewayName(listener.activeGateway), "SIGSTOP");
await requireOk(target.actions.chat("during"));
await waitUntil("the listener has switched", () => listener.activeGateway === standbyAddress);
await sleep(1000);
await requireOk(target.actions.chat("after"));
await waitUntil("the last text arrives", () => chat.texts.includes("after"));
expectEqual("the listener's chat", chat, { texts: ["before", "during", "after"], hasEventGap: false });
