// A revoked gateway that is cut off from the log never learns of its revocation. After the documented rotation of
// token_secret, it ends logins with valid tokens. --control omits the cut.
import { Cluster, IS_CONTROL, expectEqual, requireCommand, sleep } from "../../harness/index.js";

async function defineGateway(cluster, index, credentialName) {
  const token = await requireCommand("join-token", credentialName, cluster.directory, "--gateway");
  cluster.commandLines.set(`gateway-${index}`, ["gateway", "--listen", cluster.gateways[index], "--join", token]);
}
let proxies;
const cluster = await Cluster.start({ gatewayCount: 2, configureProcesses: async (cluster) => {
  await defineGateway(cluster, 0, "lost");
  await defineGateway(cluster, 1, "kept");
  proxies = await cluster.addProxies("gateway-0", 0);
} });
if (!IS_CONTROL) proxies.stallTraffic();
await requireCommand("revoke", "lost", cluster.directory);
for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
await cluster.stopProcesses("gateway-1", "SIGTERM");
await defineGateway(cluster, 1, "renewed");
cluster.startProcesses("gateway-1");
await cluster.connectClient("bob", { gateways: [cluster.gateways[1]] });
await sleep(3000);
const outcomes = await Promise.all(Array.from({ length: 30 }, (_, index) =>
  cluster.startClient(`player${index}`).ready.then(() => "accepted", (error) => error.reason)));
expectEqual("the set of login outcomes", [...new Set(outcomes)], ["accepted"]);
