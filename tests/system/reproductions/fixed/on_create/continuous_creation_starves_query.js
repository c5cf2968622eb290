// At a round trip of 80 ms to the log, a timer continually creates tickets whose on_create waits for a key lookup. So a page of the newest
// tickets always has one that awaits its on_create. The query listed its default values, and a wait for a later state never ended.
// In --control the on_create waits for nothing.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)), tables: `
[types.ticket]
kind = "record"
fields.number = { type = "integer" }
fields.is_open = { type = "boolean" }
indexes.by_number = { fields = ["number"] }`, script: `
nimbara.on_create("ticket", function(ticket)
  ${IS_CONTROL ? "" : 'nimbara.find_by_key("office")'}
  ticket.fields.is_open = true
  nimbara.mint_money(ticket, 3)
end)
nimbara.on_timer("create_ticket", function() nimbara.create_object("ticket") end)
nimbara.define_action("start_timer", function(player) nimbara.set_timer(player, "create_ticket", 0, {interval = 0.01}) end)
nimbara.define_action("list_tickets", function()
  local entries = nimbara.query_index("ticket", "by_number", {is_descending = true, limit = 5})
  for _, entry in ipairs(entries) do assert(entry.fields.is_open and entry.balance == 3, "on_create has not run") end
  assert(#entries == 5)
end)` });
const [reader, writer] = await cluster.connectClients("reader", "writer");
proxies.setDelay(40);
await callAction(writer, "start_timer");
await sleep(1500);
expectEqual("the result of the query within 10 s", await awaitResultCode(reader.actions.call("list_tickets"), 10_000), "ok");
