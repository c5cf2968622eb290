// A session's proof keeps the signature of the former token_secret, so after a rotation the session no longer outlives its token.
// The client gets one token of the new secret, which expires after 5 s. Its login service is then unreachable, and a restart of the
// gateway ends the session as "token_rejected". --control omits the rotation.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, requireOk, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
let isLoginServiceUp = true;
function getToken() {
  if (!isLoginServiceUp) throw new Error("the login service is unreachable");
  return cluster.makeToken("ada", { exp: Math.floor(Date.now() / 1000) + 5 });
}
const client = await cluster.connectClient("ada", { token: undefined, getToken });
client.ended.then(({ message }) => console.log(message));

if (!IS_CONTROL) {
  let hasSwitched = false;
  client.on("connection", ({ type }) => (hasSwitched ||= type === "switched"));
  for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
  await waitUntil("the session has resumed with the new secret", () => hasSwitched);
}
await requireOk(client.actions.call("ping"));
isLoginServiceUp = false;
await sleep(17_000); // Past the token's expiry and any leeway.
await cluster.stopProcesses("gateway-0", "SIGTERM");
cluster.startProcesses("gateway-0");
expectEqual("the result of an action after the gateway's restart", await awaitResultCode(client.actions.call("ping"), 40_000), "ok");
