// A login that its client has abandoned at a gateway whose link stalls for under 1 s registers the account when the stall ends, also
// after that user's erasure. --control omits the abandoned login.
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ gatewayCount: 2, hasConsole: true, async configureProcesses(stoppedCluster) {
  proxies = await stoppedCluster.addProxies("gateway-1", 0);
  stoppedCluster.commandLines.get("console").push("--gateways", stoppedCluster.gateways[0]);
} });
const [healthyGateways, stalledGateways] = cluster.gateways.map((address) => [address]);
await (await cluster.connectClient("bob", { gateways: stalledGateways })).logout(); // The gateway has its link to the leader.
await cluster.requireApi("announce", { text: "The console has its session" });

// An erasure that takes over 1 s misses the interval, so the trigger repeats.
for (let round = 0; round < 5; ++round) {
  const account = `ada${round}`;
  await (await cluster.connectClient(account, { gateways: healthyGateways })).logout();
  proxies.stallTraffic();
  const startTime = performance.now();
  const abandonedClient = IS_CONTROL ? undefined : cluster.startClient(account, { gateways: stalledGateways });
  await sleep(100);
  abandonedClient?.abortSession();
  await cluster.requireApi("erase", { account });
  proxies.resumeTraffic();
  console.log(`the stall took ${Math.round(performance.now() - startTime)} ms`);
  await cluster.connectClient(`eve${round}`, { gateways: stalledGateways }); // Its registration follows the delayed one.
  expectEqual("the status of a request for the erased account", (await cluster.callApi(`object?object=account:${account}`)).status, 404);
}
