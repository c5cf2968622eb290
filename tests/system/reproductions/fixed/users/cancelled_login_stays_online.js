// logout() before the first frame reports "logged_out", but sends no logout. If the login is saved by then, the character
// stays online and keeps its player slot for 45 s. --control calls logout() after the first frame.
import { Cluster, IS_CONTROL, ProxyGroup, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const proxies = await ProxyGroup.start(cluster.gateways);
proxies.setDelay(150);
const observer = await cluster.connectClient("observer");
const client = cluster.startClient("ada", { gateways: proxies.addresses });
await waitUntil("the observer sees the character", () => observer.objects.size === 2);
if (IS_CONTROL) await client.ready;
await client.logout();
console.log((await client.ended).message);
await pollCondition(() => observer.objects.size === 1, 10_000);
expectEqual("the count of other characters in view 10 s after the logout", observer.objects.size - 1, 0);
