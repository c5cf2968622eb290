// A gateway gets a slot for a login, and then redirects it. The player cancels while that redirect is on the wire, so no gateway reads the
// logout, and the city's only slot stays taken for 10 s. --control cancels after the first frame.
// With --lost the client never gets the redirect, but only the end of its connection.
// Variants: --lost
import assert from "node:assert/strict";
import { WebSocket } from "ws";
import { Cluster, IS_CONTROL, ProxyGroup, expectAtMost, hasOption, sleep, waitUntil } from "../../harness/index.js";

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
await sleep(3000);

// The client gets no message until it has cancelled its login.
let isClosed = false;
let isDelaying = true;
const delayedEvents = [];
class DelayingWebSocket extends WebSocket {
  emit(name, ...values) {
    isClosed ||= name === "close";
    if (name === "open" || !isDelaying) return super.emit(name, ...values);
    if (name === "close" || !hasOption("--lost")) delayedEvents.push(() => super.emit(name, ...values));
    return true;
  }
}
const client = cluster.startClient("ada", { gateways: [gateway], WebSocket: IS_CONTROL ? WebSocket : DelayingWebSocket });
await (IS_CONTROL ? client.ready : waitUntil("the gateway has redirected the login", () => isClosed));
assert.equal(client.isLoggedIn, IS_CONTROL);
const startTime = performance.now();
const logout = client.logout();
isDelaying = false;
for (const emitEvent of delayedEvents) emitEvent();
await logout;
await logInAndOut("bob", cluster.gateways);
expectAtMost("the duration of the cancellation and the next login in ms", Math.round(performance.now() - startTime), 6000);
