// A session ends as logged out without the result of an applied action, if its active connection has
// stopped delivering. --control omits the stall.
import { Cluster, IS_CONTROL, ProxyGroup, awaitResultCode, expectEqual, sleep, waitUntil } from "../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2 });
const proxies = await ProxyGroup.start(cluster.gateways);
// The logout must be saved before the client switches to its standby.
const client = await cluster.connectClient("ada", { gateways: proxies.addresses, silenceTimeoutMs: 3000 });
await waitUntil("the client has a standby", () => client.standbyGateway);
await sleep(2000);
if (!IS_CONTROL) proxies.stallDownlink(client.activeGateway);
const code = awaitResultCode(client.actions.call("ping"));
await client.logout();
expectEqual("the result of the action before the logout", await code, "ok");
