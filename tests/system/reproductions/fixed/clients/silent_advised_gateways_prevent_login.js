// A TypeScript client reaches its configured gateway, but a firewall drops its packets to the advertised addresses. After the
// redirect it dials the four advised gateways in turn without end, and never returns to the configured one, as
// docs/reference/protocol.md says it does. --control has the advertised addresses refuse the connections instead.
// Takes about 80 s.
import { Cluster, IS_CONTROL, ProxyGroup, expectEqual, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 8, async configureProcesses({ gateways, commandLines }) {
  proxies = await ProxyGroup.start(gateways);
  gateways.forEach((_, index) => commandLines.get(`gateway-${index}`).push("--advertise", proxies.addresses[index]));
} });

// Finds a gateway of the other district, which redirects a login at the spawn point.
const gateways = await waitUntil("each district has four gateways", async () => {
  const redirectingGateways = [];
  const advisedAddresses = new Set();
  for (let index = 0; index < 32; ++index) {
    const gateway = cluster.gateways[index % 8];
    const client = await cluster.connectClient(`probe${index}`, { gateways: [gateway] });
    const activeIndex = proxies.addresses.indexOf(client.activeGateway);
    if (activeIndex >= 0) redirectingGateways.push(gateway);
    advisedAddresses.add(cluster.gateways[activeIndex] ?? gateway);
    await client.logout();
  }
  const otherGateways = cluster.gateways.filter((gateway) => !advisedAddresses.has(gateway) && redirectingGateways.includes(gateway));
  return otherGateways.length === 4 && otherGateways.slice(0, 1);
});
if (IS_CONTROL) for (const proxy of proxies.proxies) proxy.close();
else proxies.stallTraffic();

const tryLogin = (account) => cluster.startClient(account, { gateways, loginTimeoutMs: 60_000 }).ready.then(() => "logged_in", ({ reason }) => reason);
// The avoidance of a failed address has a random length, so one login may escape.
const outcomes = await Promise.all(Array.from({ length: 6 }, (_, index) => tryLogin(`player${index}`)));
expectEqual("the outcomes of six logins after 60 s", outcomes, Array(6).fill("logged_in"));
