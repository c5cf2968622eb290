// During a rotation of token_secret, the client's standby gateway restarts first, and getToken fails once, because the login service
// restarts too. The client never calls getToken again, so its session ends at the restart of the active gateway, long after the
// service has returned. --control has getToken succeed at once.
import { Client } from "@nimbara/client";
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2 });
let callCount = 0;
function getToken() {
  if (++callCount === 2 && !IS_CONTROL) throw new Error("the login service is restarting");
  return cluster.makeToken("ada");
}
const client = await Client.connect({ gateways: cluster.gateways, getToken });
const standbyGateway = await waitUntil("the client has a standby", () => client.standbyGateway);
const activeGateway = cluster.gateways.find((gateway) => gateway !== standbyGateway);
async function restartGateway(gateway) {
  await cluster.stopProcesses(cluster.getGatewayName(gateway), "SIGTERM");
  cluster.startProcesses(cluster.getGatewayName(gateway));
  await (await cluster.connectClient("bob", { gateways: [gateway] })).logout();
}

for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
await restartGateway(standbyGateway);
await waitUntil("the client asks for a new token", () => callCount >= 2);
await pollCondition(() => client.standbyGateway, 10_000);
await restartGateway(activeGateway);
const code = await awaitResultCode(client.actions.call("ping"));
expectEqual(`the result of an action after the rotation (getToken had ${callCount} calls)`, code, "ok");
