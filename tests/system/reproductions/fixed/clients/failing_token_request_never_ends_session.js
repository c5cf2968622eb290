// After a rotation of token_secret, getToken fails at every call, as for a user whom the website has logged out. The TypeScript client
// sends the rejected token again without end, also after the session has expired, so the game learns nothing and a pending action
// never settles. --control has getToken return the rejected token, which ends the session as token_rejected.
// Takes about 60 s.
import { Client } from "@nimbara/client";
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start();
const token = cluster.makeToken("ada");
let callCount = 0;
function getToken() {
  ++callCount;
  if (IS_CONTROL) return token;
  throw new Error("status 401");
}
const client = await Client.connect({ gateways: cluster.gateways, token, getToken });
for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
await cluster.stopProcesses("gateway-0", "SIGTERM");
cluster.startProcesses("gateway-0");
const code = await awaitResultCode(client.actions.call("ping"), 55_000);
expectEqual(`the outcome of an action, after ${callCount} calls of getToken,`, code, "ended:token_rejected");
