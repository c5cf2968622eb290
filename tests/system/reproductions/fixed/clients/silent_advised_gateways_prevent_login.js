// A TypeScript client reaches its configured gateway, but a firewall drops its packets to the advertised addresses. After the
// redirect it dials the four advised gateways in turn without end, and never returns to the configured one, as
// docs/reference/protocol.md says it does. --control has the advertised addresses refuse the connections instead.
// Takes about 80 s.
import { fromBinary } from "@bufbuild/protobuf";
import { FromGatewaySchema } from "@nimbara/client/protocol";
import { WebSocket } from "ws";
import { Cluster, IS_CONTROL, ProxyGroup, expectEqual, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 8, async configureProcesses({ gateways, commandLines }) {
  proxies = await ProxyGroup.start(gateways);
  gateways.forEach((_, index) => commandLines.get(`gateway-${index}`).push("--advertise", proxies.addresses[index]));
} });

// Finds a gateway that redirects a login at the spawn point to four other gateways.
let probeCount = 0;
const gateways = await waitUntil("a gateway redirects to four other gateways", async () => {
  const index = probeCount++ % 8;
  let advisedAddresses;
  class ObservedWebSocket extends WebSocket {
    constructor(address) {
      super(address);
      this.on("message", (bytes) => {
        const message = fromBinary(FromGatewaySchema, new Uint8Array(bytes)).type;
        if (message.case === "advice") advisedAddresses ??= message.value.addresses;
      });
    }
  }
  const gateways = [cluster.gateways[index]];
  const client = await cluster.connectClient(`probe${probeCount}`, { gateways, WebSocket: ObservedWebSocket });
  const isRedirected = proxies.addresses.includes(client.activeGateway);
  await client.logout();
  return isRedirected && advisedAddresses.length === 4 && !advisedAddresses.includes(proxies.addresses[index]) && gateways;
});
if (IS_CONTROL) for (const proxy of proxies.proxies) proxy.close();
else proxies.stallTraffic();

const tryLogin = (account) => cluster.startClient(account, { gateways, loginTimeoutMs: 60_000 }).ready.then(() => "logged_in", ({ reason }) => reason);
// The avoidance of a failed address has a random length, so one login may escape.
const outcomes = await Promise.all(Array.from({ length: 6 }, (_, index) => tryLogin(`player${index}`)));
expectEqual("the outcomes of six logins after 60 s", outcomes, Array(6).fill("logged_in"));
