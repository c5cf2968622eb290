// A login is saved, and its gateway is killed before the client has the first frame. The client repeats its hello at the second gateway,
// whose round trip to the log is 600 ms, and the player cancels during that round trip. The gateway does not know the character yet, so
// it logs nobody out: the character stays online and keeps the last slot for 45 s. --control cancels after the first frame.
import { Cluster, IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";

let logProxies;
const cluster = await Cluster.start({
  gatewayCount: 3,
  tables: "[players]\nmax_player_count = 2",
  configureProcesses: async (city) => (logProxies = [await city.addProxies("gateway-0", 0), await city.addProxies("gateway-1", 0)]),
});
const directOptions = { gateways: [cluster.gateways[2]] };
const observer = await cluster.connectClient("observer", directOptions);
for (const proxies of logProxies) proxies.setDelay(300);
await sleep(3000);

const client = cluster.startClient("ada", { gateways: cluster.gateways.slice(0, 2) });
await waitUntil("the observer sees the character", () => observer.objects.size === 2);
const firstGateway = client.activeGateway;
await cluster.stopProcesses(cluster.getGatewayName(firstGateway));
await (IS_CONTROL ? client.ready : waitUntil("the second gateway has answered", () => ![firstGateway, undefined].includes(client.activeGateway)));
await client.logout();
console.log((await client.ended).message);
const hasLoggedIn = await Promise.race([cluster.startClient("bob", directOptions).ready.then(() => true), sleep(15_000, false)]);
expectEqual("whether the next player has logged in within 15 s", hasLoggedIn, true);
