// A login that its client has abandoned at a stalled gateway registered the account when the stall ends, also after
// that user's erasure. The account's name was then in the city again.
import { Cluster, expectEqual, sleep } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ gatewayCount: 2, hasConsole: true, async configureProcesses(stoppedCluster) {
  proxies = await stoppedCluster.addProxies("gateway-1", 0);
  stoppedCluster.commandLines.get("console").push("--gateways", stoppedCluster.gateways[0]);
} });
const [healthyGateways, stalledGateways] = cluster.gateways.map((address) => [address]);
await (await cluster.connectClient("bob", { gateways: stalledGateways })).logout(); // The gateway has its link to the leader.

proxies.stallTraffic();
const abandonedClient = cluster.startClient("ada", { gateways: stalledGateways });
await sleep(500);
abandonedClient.abortSession();
await cluster.connectClient("ada", { gateways: healthyGateways });
await cluster.requireApi("erase", { account: "ada" });
proxies.resumeTraffic();
await cluster.connectClient("eve", { gateways: stalledGateways }); // Its registration follows the delayed one.

expectEqual("the status of a request for the erased account", (await cluster.callApi("object?object=account:ada")).status, 404);
