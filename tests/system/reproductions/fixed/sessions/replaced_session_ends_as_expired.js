// While a session's gateway is down, the user logs in elsewhere and logs out again. The first session ends as "expired" instead of
// "replaced", so its game can't tell that another device has used the account. In --control the second session stays online.
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2 });
const firstClient = await cluster.connectClient("ada", { gateways: [cluster.gateways[0]] });
cluster.sendSignal("gateway-0", "SIGSTOP");
const secondClient = await cluster.connectClient("ada", { gateways: [cluster.gateways[1]] });
if (!IS_CONTROL) await secondClient.logout();
await cluster.stopProcesses("gateway-0");
cluster.startProcesses("gateway-0");
expectEqual("the reason for the end of the first session", (await firstClient.ended).reason, "replaced");
