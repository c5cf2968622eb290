// After a rotation of token_secret, a session's proof names no character, so every later resumption asks shard 0 for it. While shard 0 is
// paused, a player of district 1 who changes gateways therefore can't act. --control omits the rotation.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2 });
const client = await cluster.connectClient("ada", { getToken: () => cluster.makeToken("ada") });
await teleportPlayer(client, 1900, 1900);
if (!IS_CONTROL) {
  for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
}
await sleep(4000);
await requireOk(client.actions.call("ping"));
await waitUntil("the client has a standby", () => client.standbyGateway);

cluster.sendSignal(cluster.listReplicaNames(0), "SIGSTOP");
await sleep(1000);
await requireOk(client.actions.call("ping"));
await cluster.stopProcesses(cluster.getGatewayName(client.activeGateway), "SIGTERM");
expectEqual("the result of an action after the gateway's planned stop", await awaitResultCode(client.actions.call("ping"), 15_000), "ok");
