// A stalled gateway's requests for a login that its client has abandoned arrive when the stall ends. They gave
// that user's next login the former position in the queue, although the user has used it through another
// gateway.
import { Cluster, expectEqual, sleep } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ gatewayCount: 2, tables: "[players]\nmax_player_count = 1", async configureProcesses(stoppedCluster) {
  proxies = await stoppedCluster.addProxies("gateway-1", 0);
} });
const [healthyGateways, stalledGateways] = cluster.gateways.map((address) => [address]);
const enterQueue = (account, gateways) => new Promise((resolve) => {
  const client = cluster.startClient(account, { gateways, onQueue: () => resolve(client) });
});

const firstHolder = await cluster.connectClient("holder", { gateways: healthyGateways });
const abandonedClient = await enterQueue("ada", stalledGateways);
proxies.stallTraffic();
await sleep(1500); // The gateway repeats its request.
abandonedClient.abortSession();
const admittedClient = await enterQueue("ada", healthyGateways);
await firstHolder.logout();
await admittedClient.ready;
await admittedClient.logout();

const secondHolder = await cluster.connectClient("holder", { gateways: healthyGateways });
const clients = { bob: await enterQueue("bob", healthyGateways), ada: await enterQueue("ada", healthyGateways) };
proxies.resumeTraffic();
await sleep(500); // The delayed requests arrive.
await secondHolder.logout();
expectEqual("the first admitted user", await Promise.race(Object.entries(clients).map(([account, { ready }]) => ready.then(() => account))), "bob");
