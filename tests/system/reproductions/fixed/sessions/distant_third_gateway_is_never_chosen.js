// A client's active gateway and standby are cut off from the log. The third gateway is healthy, but 280 ms from the leader.
// The client dials it and drops it again, so its input waits for the whole outage. With --paused the two gateways are
// paused instead. --control has a round trip of 100 ms.
// Variants: --paused
import { IS_CONTROL, awaitResultCode, callAction, expectAtMost, hasOption, sleep, waitUntil } from "../../harness/index.js";
import { cutLinks, startProxiedCluster } from "../../harness/latency.js";

const { cluster, links, setRoundTrips } = await startProxiedCluster({ gatewayCount: 3 });
const client = await cluster.connectClient("ada");
await waitUntil("the client has a standby", () => client.standbyGateway);
const usedAddresses = [client.activeGateway, client.standbyGateway];
const usedNames = usedAddresses.map((address) => cluster.getGatewayName(address));
const thirdAddress = cluster.gateways.find((address) => !usedAddresses.includes(address));
setRoundTrips((source) => (source === cluster.getGatewayName(thirdAddress) ? (IS_CONTROL ? 100 : 280) : 0));

// The third gateway serves its own players normally.
await callAction(await cluster.connectClient("bob", { gateways: [thirdAddress] }), "ping");
await sleep(3000);
if (hasOption("--paused")) cluster.sendSignal(usedNames, "SIGSTOP");
else cutLinks(links.filter(({ source }) => usedNames.includes(source)));
const startTime = performance.now();
const code = await awaitResultCode(client.actions.call("ping"), 25_000);
const waitMs = Math.round(performance.now() - startTime);
console.log({ code, waitMs });
expectAtMost("the wait for a result in ms", waitMs, 8000);
