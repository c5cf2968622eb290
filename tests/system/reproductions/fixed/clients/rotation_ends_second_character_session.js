// After a rotation of token_secret, the welcome returns the session's proof without its character. The next new connection then
// resumes the user's first character, so a restart of the gateway ends the session of any other one as "expired", with the false
// detail "the log has lost records". --control omits the rotation.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_character_count = 2" });
const getToken = () => cluster.makeToken("ada");
await createCharacter({ gateways: cluster.gateways, getToken }, "First");
const { id } = await createCharacter({ gateways: cluster.gateways, getToken }, "Second");
const client = await cluster.connectClient("ada", { character: id, getToken });
client.ended.then(({ message }) => console.log(message));

if (!IS_CONTROL) {
  let hasSwitched = false;
  client.on("connection", ({ type }) => (hasSwitched ||= type === "switched"));
  for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
  await waitUntil("the session has resumed with the new secret", () => hasSwitched);
}
await requireOk(client.actions.call("ping"));
await cluster.stopProcesses("gateway-0", "SIGTERM");
cluster.startProcesses("gateway-0");
expectEqual("the result of an action after the gateway's restart", await awaitResultCode(client.actions.call("ping"), 30_000), "ok");
