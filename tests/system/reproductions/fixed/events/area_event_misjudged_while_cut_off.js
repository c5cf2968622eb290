// A passenger's gateway is cut off from the passenger's shard, and judges a neighbouring shard's chat by the last known
// position. The passenger gets chat from after its departure, and misses chat at its destination without the gap flag.
// --control omits the cut.
import { Cluster, IS_CONTROL, expectEqual, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("gateway-0", 0)) });
const passenger = await cluster.connectClient("passenger", { gateways: [cluster.gateways[0]] });
const [carrier, first, second] = await Promise.all(["carrier", "first", "second"].map((name) => cluster.connectClient(name, { gateways: [cluster.gateways[1]] })));
for (const client of [passenger, carrier]) await teleportPlayer(client, 999, 500);
for (const [client, y] of [[first, 500], [second, 530]]) await teleportPlayer(client, 1017, y);
await requireOk(carrier.actions.grapple(passenger.self));
await sleep(2000);
const chat = recordChat(passenger);
if (!IS_CONTROL) proxies.stallTraffic();
carrier.move({ x: 0, y: 8 });
await waitUntil("the carrier has arrived", () => carrier.location.y > 526);
carrier.move({ x: 0, y: 0 });
await carrier.confirmMove();
await requireOk(first.actions.chat("at the origin"));
await requireOk(second.actions.chat("at the destination"));
await sleep(500);
proxies.resumeTraffic();
await sleep(5000);
expectEqual("the passenger's chat", chat, { texts: ["at the destination"], hasEventGap: false });
