// A client sends an action that creates a record and, without waiting for its result, an action that queries the record's index.
// The page has the record as it was before its on_create, so the query misses the value that on_create assigns.
// In --control the second action reads the record itself, which waits for on_create.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[types.ticket]
kind = "record"
fields.number = { type = "integer" }
fields.status = { type = "text", default = "uninitialized" }
indexes.by_number = { fields = ["number"] }`, script: `
nimbara.on_create("ticket", function(ticket) ticket.fields.status = "open" end)
nimbara.define_action("create_ticket", function(_, number) nimbara.create_object("ticket", {fields = {number = number}}) end)
nimbara.define_action("get_status", function(_, number)
  local entry = nimbara.query_index("ticket", "by_number", {equal = {number = number}})[1]
  return ${IS_CONTROL ? "entry.object" : "entry"}.fields.status
end)` });
const ada = await cluster.connectClient("ada");
const statuses = new Set();
for (let number = 1; number <= 10; ++number) {
  statuses.add((await Promise.all([callAction(ada, "create_ticket", number), callAction(ada, "get_status", number)]))[1]);
}
expectEqual("the statuses that the later action has read", [...statuses], ["open"]);
