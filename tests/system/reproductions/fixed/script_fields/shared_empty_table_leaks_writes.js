// Fields that a handler initializes with one local empty table must not share later writes.
// --control assigns a new table each time.
// With --pcall the first write is in a failed pcall, which should undo it.
// Variants: --pcall
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.ticket]\nkind = "item"\nfields.guests = { type = "table" }', script: `
nimbara.define_action("mint_tickets", function(player, guests)
  local empty = {}
  for _, guest in ipairs(guests) do
    pcall(function()
      local ticket = nimbara.mint_item(player, "ticket")
      ticket.fields.guests = ${IS_CONTROL ? "{}" : "empty"}
      table.insert(ticket.fields.guests, guest)
      if guest == "banned" then nimbara.refuse("the guest is banned") end
    end)
  end
end)
nimbara.define_action("list_guests", function(player)
  local lists = {}
  for index, ticket in ipairs(player.items) do lists[index] = ticket.fields.guests end
  return lists
end)` });
const client = await cluster.connectClient("ada");
const isFirstRefused = hasOption("--pcall");
await callAction(client, "mint_tickets", [isFirstRefused ? "banned" : "bob", "eve"]);
expectEqual("the list of each ticket's guests", await callAction(client, "list_guests"), isFirstRefused ? [["eve"]] : [["bob"], ["eve"]]);
