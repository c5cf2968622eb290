// A partition's ticks lead the slots by 6 s. A player without a gateway visits another district, returns, and idles for 7 s. The route
// search then sees no lead and starts after the visit, whose chat is lost without the gap flag. --control omits the lead.
import { raiseTickLead } from "../../harness/district_faults.js";
import { Cluster, IS_CONTROL, ProxyGroup, callAction, expectEqual, recordChat, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, script: `
nimbara.define_action("displace", function(_, values) nimbara.teleport(values.target, { x = values.x, y = 50 }) end)` });
const proxies = await ProxyGroup.start([cluster.gateways[1]]);
proxies.stallTraffic();
const listener = await cluster.connectClient("listener", { gateways: [cluster.gateways[0], ...proxies.addresses] });
const { speaker, walker } = await raiseTickLead(cluster, IS_CONTROL ? -Infinity : 6000);
await teleportPlayer(listener, 60, 50);
await sleep(300);
const chat = recordChat(listener);
await cluster.stopProcesses("gateway-0");
await callAction(walker, "displace", { target: listener.self.id, x: 1802 });
await waitUntil("the speaker sees the listener", () => speaker.objects.has(listener.self.id));
await sleep(500);
await requireOk(speaker.actions.chat("hello"));
await sleep(500);
await callAction(speaker, "displace", { target: listener.self.id, x: 70 });
await sleep(7000);
proxies.resumeTraffic();
await waitUntil("the listener has resumed", () => listener.location.x === 70);
await sleep(4000);
expectEqual("the listener's chat", chat, { texts: ["hello"], hasEventGap: false });
