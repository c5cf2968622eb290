// A `confirmMove` that is in flight during a teleport saves the former heading again. The play page sends one every 250 ms.
// --control omits that call.
import { Cluster, IS_CONTROL, ProxyGroup, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const proxies = await ProxyGroup.start(cluster.gateways);
const [client, observer] = await Promise.all([cluster.connectClient("ada", { gateways: proxies.addresses }), cluster.connectClient("bob")]);
proxies.setDelay(300);
const teleport = callAction(client, "travel", { x: 60, y: 50, heading: 90 });
await waitUntil("the observer sees the teleport", () => observer.objects.get(client.self.id)?.x > 59);
await Promise.all([teleport, IS_CONTROL || client.confirmMove()]);
await sleep(2000);
expectEqual("the saved heading in degrees", Math.round((client.location.heading * 180) / Math.PI), 90);
