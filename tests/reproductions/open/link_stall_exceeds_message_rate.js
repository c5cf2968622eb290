// Moves at 360 frames per second that waited 13 s in a stalled link count as one burst, which ends
// the session. --control omits the stall.
import { Cluster, IS_CONTROL, ProxyGroup, awaitResultCode, expectEqual, sleep } from "../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2 });
const proxies = await ProxyGroup.start(cluster.gateways);
const client = await cluster.connectClient("ada", { gateways: proxies.addresses });
const startTime = performance.now();
let frameCount = 0;
const timer = setInterval(() => {
  const dueFrameCount = ((performance.now() - startTime) / 1000) * 360;
  for (; frameCount < dueFrameCount; ++frameCount) client.move({ x: 0, y: 0 }, frameCount / 100);
}, 2);
await sleep(2000);
if (!IS_CONTROL) proxies.stallTraffic();
await sleep(13_000);
clearInterval(timer);
proxies.resumeTraffic();
await sleep(1000);
expectEqual("the result of an action after the stall", await awaitResultCode(client.actions.call("ping")), "ok");
