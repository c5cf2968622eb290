// With 65 pending actions and a stalled downlink, logout() sends nothing and the character stays online. --control has 64.
import { Cluster, IS_CONTROL, ProxyGroup, expectEqual, pollCondition, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const proxies = await ProxyGroup.start(cluster.gateways);
const witness = await cluster.connectClient("witness");
const client = await cluster.connectClient("ada", { gateways: proxies.addresses });
await waitUntil("the witness sees the player", () => witness.objects.has(client.self.id));
await sleep(2000); // A logout shares the resend interval of the login request.
proxies.stallDownlink(client.activeGateway);
for (let index = 0; index < (IS_CONTROL ? 64 : 65); ++index) client.actions.call("ping");
await client.logout();
expectEqual("whether the character is offline 6 s after logout()", await pollCondition(() => !witness.objects.has(client.self.id), 6000), true);
