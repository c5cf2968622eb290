// A table that is filled after its assignment is discarded without an error if one element is invalid, and the handler commits.
// --control has no name that string.sub truncates inside a UTF-8 sequence.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.character]\nfields.tickets.type = "table"', script: `
nimbara.define_action("buy_tickets", function(player, names)
  local tickets = {}
  player.fields.tickets = tickets
  for _, name in ipairs(names) do
    nimbara.burn_money(player, 100)
    table.insert(tickets, name:sub(1, 3))
  end
end)
nimbara.define_action("get_total_value", function(player) return player.balance + 100 * #player.fields.tickets end)` });
const client = await cluster.connectClient("ada");
console.log("the result:", (await client.actions.call("buy_tickets", ["Ada", IS_CONTROL ? "Zoe" : "Zoë"])).code);
expectEqual("the balance plus the price of the saved tickets", await callAction(client, "get_total_value"), 500);
