// During a rotation, gateway 0 has the new token_secret, and gateway 1 keeps the former one until its restart in step 3. The login service
// follows 3 s after step 1. The rejected standby renews its token once, too early, and never again. So the client has no standby, and a
// hang of gateway 1 delays its action by over 15 s. --control changes the login service's secret in step 1.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectAtMost, requireOk, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  gatewayCount: 2,
  // The copy stands for a join token, whose secret does not change while the gateway runs.
  configureProcesses({ directory, commandLines }) {
    fs.cpSync(`${directory}/credentials/gateway`, `${directory}/gateway_copy`, { recursive: true });
    commandLines.get("gateway-1").splice(-1, 1, `${directory}/gateway_copy`);
  },
});
let token = cluster.makeToken("ada");
const client = await cluster.connectClient("ada", { getToken: () => token });
await waitUntil("the client has a standby", () => client.standbyGateway);

for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
if (!IS_CONTROL) await sleep(3000);
token = cluster.makeToken("ada");
await sleep(20_000);
await requireOk(client.actions.call("ping"));
console.log({ active: client.activeGateway, standby: client.standbyGateway });

cluster.sendSignal("gateway-1", "SIGSTOP");
const startTime = performance.now();
await requireOk(client.actions.call("ping"));
expectAtMost("the delay of an action in ms", Math.round(performance.now() - startTime), 5000);
