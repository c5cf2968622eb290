// After the documented rotation of token_secret, a gateway that runs with --credentials accepts tokens of the leaked
// secret, keeps their sessions, and refuses tokens of the new one.
import { Cluster, awaitResultCode, expectEqual, pollCondition, requireCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2 });
await requireCommand("join-token", "lost", cluster.directory, "--gateway");
const forgedToken = cluster.makeToken("eve");
const intruder = await cluster.connectClient("mallory");
const player = await cluster.connectClient("ada", { getToken: () => cluster.makeToken("ada") });
await waitUntil("both clients have a standby", () => intruder.standbyGateway && player.standbyGateway);
let hasIntruderLeft = false;
intruder.on("end", () => { hasIntruderLeft = true; });

await requireCommand("revoke", "lost", cluster.directory);
for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });

expectEqual("whether the session with the former secret has ended", await pollCondition(() => hasIntruderLeft, 20_000), true);
for (const gateway of cluster.gateways) {
  const logIn = (account, token) => cluster.startClient(account, { gateways: [gateway], token }).ready.then(() => "accepted", (error) => error.reason);
  expectEqual(`a login at ${gateway} with the former secret`, await logIn("eve", forgedToken), "token_rejected");
  const account = `bob-${cluster.gateways.indexOf(gateway)}`;
  expectEqual(`a login at ${gateway} with the new secret`, await logIn(account, cluster.makeToken(account)), "accepted");
}
expectEqual("an action of the session that renews its token", await awaitResultCode(player.actions.call("ping"), 15_000), "ok");
