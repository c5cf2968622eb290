// A client's gateway is cut off from the log. Its standby is healthy, but 280 ms from the leader, so it never reports a stable log.
// The client stays, and its input waits for the whole outage. With --jitter the round trip is 200 ms, and 320 ms for a quarter of each
// second. --control has a constant round trip of 200 ms.
// Variants: --jitter
// Needs an idle machine.
import { IS_CONTROL, awaitResultCode, callAction, expectAtMost, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";
import { cutLinks, startProxiedCluster } from "../../harness/latency.js";

const { cluster, links, setRoundTrips } = await startProxiedCluster({ gatewayCount: 2 });
const client = await cluster.connectClient("ada");
await waitUntil("the client has a standby", () => client.standbyGateway);
const [activeName, standbyName] = [client.activeGateway, client.standbyGateway].map((address) => cluster.getGatewayName(address));
const setStandbyRoundTrip = (roundTripMs) => setRoundTrips((source) => (source === standbyName ? roundTripMs : 0));
setStandbyRoundTrip(IS_CONTROL || hasOption("--jitter") ? 200 : 280);
let quarterCount = 0;
if (hasOption("--jitter")) setInterval(() => setStandbyRoundTrip(++quarterCount % 4 === 0 ? 320 : 200), 250);

// The standby serves its own players normally.
await callAction(await cluster.connectClient("bob", { gateways: [client.standbyGateway] }), "ping");
await sleep(3000);
cutLinks(links.filter(({ source }) => source === activeName));
const startTime = performance.now();
expectEqual("the result of an action, 25 s after the cut", await awaitResultCode(client.actions.call("ping"), 25_000), "ok");
expectAtMost("its wait in ms", performance.now() - startTime, 5000);
