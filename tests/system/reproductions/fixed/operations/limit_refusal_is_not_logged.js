// A handler whose fields exceed their limit ends with `limit_exceeded`, and the node's log doesn't name the script's line.
// --control raises a Lua error in that line.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.character.fields]\nmessages.type = "table"\nstatement.type = "table"', script: `
nimbara.define_action("fill_fields", function(player)
  player.fields.messages[1] = ("x"):rep(8000)
  player.fields.statement[1] = ${IS_CONTROL ? `error("field 'statement'")` : '("x"):rep(300)'}
end)` });
const client = await cluster.connectClient("ada");
assert.equal((await client.actions.call("fill_fields")).code, IS_CONTROL ? "script_error" : "limit_exceeded");
const hasLogLine = () => /\[script\] scripts\/\w+\.lua:\d+: field 'statement'/.test(cluster.readLog("node-0"));
expectEqual("whether the log names the line and the field", await waitUntil("the log has the line", hasLogLine, 20_000).catch(() => false), true);
