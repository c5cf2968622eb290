// A gateway gets a slot for a login, and then redirects it. The player cancels while the client dials the advised gateway, so there is no
// connection for the logout, and the city's only slot stays taken for 10 s. The round trip to an advertised address is 400 ms.
// --control cancels after the first frame.
import assert from "node:assert/strict";
import { WebSocket } from "ws";
import { Cluster, IS_CONTROL, ProxyGroup, expectAtMost, sleep, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 4, tables: "[players]\nmax_player_count = 1",
  async configureProcesses({ gateways, commandLines }) {
    proxies = await ProxyGroup.start(gateways);
    gateways.forEach((_, index) => commandLines.get(`gateway-${index}`).push("--advertise", proxies.addresses[index]));
  } });
async function logInAndOut(account, gateways) {
  const client = await cluster.connectClient(account, { gateways });
  const { activeGateway } = client;
  await client.logout();
  return activeGateway;
}
await sleep(3000);
const gateway = await waitUntil("a gateway redirects the login", async () => {
  for (const address of cluster.gateways) if ((await logInAndOut("ada", [address])) !== address) return address;
  return undefined;
});
proxies.setDelay(200);
await sleep(3000);

let isRedirected = false;
class ObservedWebSocket extends WebSocket {
  constructor(address) {
    super(address);
    isRedirected ||= address !== gateway;
  }
}
const client = cluster.startClient("ada", { gateways: [gateway], WebSocket: ObservedWebSocket });
await (IS_CONTROL ? client.ready : waitUntil("the client dials the advised gateway", () => isRedirected));
assert.equal(client.isLoggedIn, IS_CONTROL);
await client.logout();
proxies.setDelay(0);
const startTime = performance.now();
await logInAndOut("bob", cluster.gateways);
expectAtMost("the duration of the next login in ms", Math.round(performance.now() - startTime), 6000);
