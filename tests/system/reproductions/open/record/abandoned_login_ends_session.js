// A second device's login waits in before_login for an account in a paused district, and its client cancels it. When the
// district returns 5 s later, the node completes that abandoned login, which ends the running session as "replaced".
// --control pauses shard 0 instead, so that the cancelled login waits in the gateway.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.ledger]
kind = "prop"
fields.login_count = { type = "integer" }
[placements.ledger]
type = "ledger"
position_m = [1900, 1000]
unique_key = "ledger"`, script: `
nimbara.before_login(function()
  local ledger = nimbara.find_by_key("ledger")
  ledger.fields.login_count = ledger.fields.login_count + 1
end)` });
await cluster.waitForObjects(1);
const client = await cluster.connectClient("ada");
await callAction(client, "ping");
await sleep(1000);

const pausedNames = cluster.listReplicaNames(IS_CONTROL ? 0 : 1);
cluster.sendSignal(pausedNames, "SIGSTOP");
const secondClient = cluster.startClient("ada");
await sleep(1000);
await secondClient.logout();
await sleep(5000);
cluster.sendSignal(pausedNames, "SIGCONT");
await sleep(4000);
expectEqual("the result of the running session's next action", await awaitResultCode(client.actions.call("ping")), "ok");
