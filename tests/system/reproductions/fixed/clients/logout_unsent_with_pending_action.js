// logout() sends nothing while an action lacks its result, so the character stays online for 45 s. The
// downlink is stalled; with --repeated an
// action follows every 100 ms over a round trip of 150 ms. --control omits the actions.
// Variants: --repeated
import { Cluster, IS_CONTROL, ProxyGroup, expectEqual, hasOption, pollCondition, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const proxies = await ProxyGroup.start(cluster.gateways);
const witness = await cluster.connectClient("witness");
const client = await cluster.connectClient("ada", { gateways: proxies.addresses });
await waitUntil("the witness sees the player", () => witness.objects.has(client.self.id));
await sleep(2000); // A logout shares the resend interval of the login request.
const sendAction = () => IS_CONTROL || client.actions.call("ping");
if (hasOption("--repeated")) {
  proxies.setDelay(75);
  setInterval(sendAction, 100);
} else {
  proxies.stallDownlink(client.activeGateway);
}
sendAction();
await client.logout();
expectEqual("whether the character is offline 10 s after logout()", await pollCondition(() => !witness.objects.has(client.self.id), 10_000), true);
