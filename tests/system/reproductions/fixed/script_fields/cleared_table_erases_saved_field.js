// Clearing a table after its second assignment to a field must not erase the paid order.
// Without `copy_table` the handler fails, and nothing is paid.
// --control omits the first assignment, of the empty table.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.character.fields]\norder = { type = "table" }', script: `
nimbara.define_action("place_order", function(player, values)
  local cart = {}
  ${IS_CONTROL ? "" : "player.fields.order = cart"}
  for _, product in ipairs(values.products) do table.insert(cart, product) end
  player.fields.order = values.is_copied and nimbara.copy_table(cart) or cart
  while table.remove(cart) do nimbara.burn_money(player, 10) end
end)
nimbara.define_action("get_order", function(player) return {player.balance, player.fields.order} end)` });
const client = await cluster.connectClient("ada");
const products = ["bread", "water"];
expectEqual("the result without a copy", (await client.actions.call("place_order", { products })).code, "script_error");
expectEqual("the pair of the balance and the order after the error", await callAction(client, "get_order"), [500, []]);
await callAction(client, "place_order", { products, is_copied: true });
expectEqual("the pair of the balance and the saved order", await callAction(client, "get_order"), [480, ["bread", "water"]]);
