// A service that starts to spectate a player of another district gets that player's local chat of the previous seconds.
// --control puts the target in the service character's district.
import { Cluster, IS_CONTROL, expectEqual, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2 });
const target = await cluster.connectClient("ada", { gateways: [cluster.gateways[1]] });
await teleportPlayer(target, IS_CONTROL ? 300 : 1800, 1800);
const service = await cluster.connectClient("tool", { claims: { service: true }, gateways: [cluster.gateways[0]] });
const chat = recordChat(service);
await sleep(500);
await requireOk(target.actions.chat("earlier"));
await sleep(5000);
const command = { staffName: "sam", reason: "report", type: { case: "spectate", value: {} } };
await requireOk(service.sendAction({ target: target.self.id, type: { case: "staff", value: command } }));
await waitUntil("the service sees its target", () => service.objects.has(target.self.id));
await requireOk(target.actions.chat("marker"));
await waitUntil("the marker arrives", () => chat.texts.includes("marker"));
expectEqual("the service's chat", chat.texts, ["marker"]);
