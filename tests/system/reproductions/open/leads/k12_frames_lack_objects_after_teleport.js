// The gateway's requests to the log stall for 1.5 s, while the feed continues. Another gateway's player teleports the viewer next to a shop.
// The viewer's frames are current and have its new position, but lack the shop until the stall ends. --control omits the stall.
import { Cluster, IS_CONTROL, callAction, expectAtMost, findObject, sleep } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ gatewayCount: 2, tables: '[placements.bakery]\ntype = "shop"\nposition_m = [1504, 1500]', script: `
nimbara.define_action("send_away", function(_, target) nimbara.teleport(target, {x = 1500, y = 1500}) end)`,
configureProcesses: async (stoppedCluster) => (proxies = await stoppedCluster.addProxies("gateway-0", 0)) });
const viewer = await cluster.connectClient("viewer", { gateways: [cluster.gateways[0]] });
const moderator = await cluster.connectClient("moderator", { gateways: [cluster.gateways[1]] });
viewer.move({ x: 0, y: 0.1 });
await viewer.confirmMove();
await sleep(500);
const incompleteTicks = [];
viewer.on("frame", () => {
  const hasShop = [...viewer.objects.values()].some(({ kind }) => kind === "shop");
  if (viewer.self.x > 1400 && !hasShop) incompleteTicks.push(viewer.self.tick);
});
if (!IS_CONTROL) for (const proxy of proxies.proxies) proxy.blockSender(proxy.source);
await callAction(moderator, "send_away", viewer.self.id);
await sleep(1500);
proxies.resumeTraffic();
await findObject(viewer, "shop");
expectAtMost("the milliseconds of the viewer's own ticks without the shop", 50 * ((incompleteTicks.at(-1) ?? 0) - (incompleteTicks[0] ?? 0)), 500);
