// A login waits in the queue, and its gateway is killed. The player cancels, and the library delivers the cancellation to the second gateway.
// Shard 0 keeps the queue entry, and gives it the next free slot, so the player behind it waits about 10 s. --control cancels before the kill.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, ProxyGroup, expectAtMost, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 3, tables: "[players]\nmax_player_count = 1" });
const directOptions = { gateways: [cluster.gateways[2]] };
const holder = await cluster.connectClient("holder", directOptions);
const proxies = await ProxyGroup.start(cluster.gateways.slice(0, 2));
proxies.setDelay(150);
const positions = {};
async function queueLogin(account, options) {
  const client = cluster.startClient(account, { ...options, onQueue: ({ position }) => (positions[account] = position) });
  await waitUntil(`${account} is in the queue`, () => positions[account]);
  return client;
}
const ada = await queueLogin("ada", { gateways: proxies.addresses });
const bob = await queueLogin("bob", directOptions);
const gatewayName = `gateway-${proxies.addresses.indexOf(ada.activeGateway)}`;
if (IS_CONTROL) {
  await ada.logout();
  await sleep(500);
}
await cluster.stopProcesses(gatewayName);
await waitUntil("the client has lost its gateway", () => ada.activeGateway === undefined);
await ada.logout();
assert.equal((await ada.ended).detail, "the login was cancelled");
await sleep(1000);
await holder.logout();
const startTime = performance.now();
await bob.ready;
expectAtMost("the wait of the next login for the free slot in ms", Math.round(performance.now() - startTime), 4000);
