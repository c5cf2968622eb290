// After the documented revocation of a gateway and rotation of token_secret, every staff command stays pending while the
// revoked gateway still runs. With --login, that gateway ends players' logins with valid tokens. --control stops it.
// Variants: --login
import { Cluster, IS_CONTROL, expectEqual, hasOption, requireCommand, sleep } from "../../harness/index.js";

async function defineGateway(cluster, index, credentialName) {
  const token = await requireCommand("join-token", credentialName, cluster.directory, "--gateway");
  cluster.commandLines.set(`gateway-${index}`, ["gateway", "--listen", cluster.gateways[index], "--join", token]);
}
const cluster = await Cluster.start({ gatewayCount: 2, hasConsole: true, configureProcesses: async (cluster) => {
  await defineGateway(cluster, 0, "lost");
  await defineGateway(cluster, 1, "kept");
} });
await cluster.requireApi("announce", { text: "before" });
await requireCommand("revoke", "lost", cluster.directory);
if (IS_CONTROL) await cluster.stopProcesses("gateway-0");
await sleep(3000);
await cluster.requireApi("announce", { text: "after the revocation" });
for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
await cluster.stopProcesses("gateway-1", "SIGTERM");
await defineGateway(cluster, 1, "renewed");
cluster.startProcesses("gateway-1");
await cluster.connectClient("bob", { gateways: [cluster.gateways[1]] });
await sleep(3000);
if (hasOption("--login")) {
  const outcomes = await Promise.all(Array.from({ length: 30 }, (_, index) =>
    cluster.startClient(`player${index}`).ready.then(() => "accepted", (error) => error.reason)));
  expectEqual("the set of login outcomes", [...new Set(outcomes)], ["accepted"]);
} else {
  expectEqual("the status of a ban", (await cluster.callApi("ban", { account: "bob", reason: "test" })).status, 200);
}
