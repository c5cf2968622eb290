// At a round trip of 80 ms to the log, a handler that reads a counter and then queries a type times out while players create objects
// whose on_create increments that counter.
// The job reserves the counter, so the on_create calls wait for it, and its query waits for
// those calls. When the reservation expires, they change the counter, which outdates the page. The reservation doubles each time.
// With --timer the reader is a timer, which has no timeout. In --control the creating action increments the counter itself.
// Variants: --timer
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, hasOption, pollCondition, sleep } from "../../harness/index.js";

let proxies;
const configureProcesses = async (city) => (proxies = await city.addProxies("node-0", 0));
const cluster = await Cluster.start({ configureProcesses, tables: `
[types.office]
kind = "account"
fields.ticket_count = { type = "integer" }
[types.ticket]
kind = "record"
fields.number = { type = "integer" }
indexes.by_number = { fields = ["number"] }
[placements.office]
type = "office"
unique_key = "office"`, script: `
local function assign_number(ticket)
  local office = nimbara.find_by_key("office")
  office.fields.ticket_count = office.fields.ticket_count + 1
  ticket.fields.number = office.fields.ticket_count
end
nimbara.on_create("ticket", function(ticket) ${IS_CONTROL ? "" : "assign_number(ticket)"} end)
nimbara.define_action("create_ticket", function()
  local ticket = nimbara.create_object("ticket")
  ${IS_CONTROL ? "assign_number(ticket)" : ""}
end)
local function list_tickets(player)
  local ticket_count = nimbara.find_by_key("office").fields.ticket_count
  local entries = nimbara.query_index("ticket", "by_number", {is_descending = true})
  nimbara.mint_money(player, 1)
  return {ticket_count = ticket_count, entry_count = #entries}
end
nimbara.define_action("list_tickets", list_tickets)
nimbara.on_timer("list_tickets", list_tickets)
nimbara.define_action("start_timer", function(player) nimbara.set_timer(player, "list_tickets", 0) end)` });
const [reader, ...writers] = await cluster.connectClients("reader", ...Array.from({ length: 20 }, (_, index) => `writer${index}`));
await callAction(reader, "create_ticket");
await callAction(reader, "list_tickets");
proxies.setDelay(40);
writers.forEach(async (writer, index) => {
  for (await sleep(5 * index); ; await sleep(100)) writer.actions.call("create_ticket").catch(() => {});
});
await sleep(1000);
for (let round = 1; round <= 40; ++round) {
  const startTime = performance.now();
  if (hasOption("--timer")) {
    await callAction(reader, "start_timer");
    expectEqual(`whether the timer of round ${round} has finished after 20 s`, await pollCondition(() => reader.privateState.balance === 501 + round, 20_000), true);
  } else {
    expectEqual(`the result of the query in round ${round}`, await awaitResultCode(reader.actions.call("list_tickets")), "ok");
  }
  console.log({ round, durationMs: Math.round(performance.now() - startTime) });
}
