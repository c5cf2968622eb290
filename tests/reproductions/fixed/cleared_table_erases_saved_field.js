// Clearing a table after its second assignment to a field must not erase the paid order.
// --control omits the first assignment, of the empty table.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.character.fields]\norder = { type = "table" }', script: `
nimbara.define_action("place_order", function(player, products)
  local cart = {}
  ${IS_CONTROL ? "" : "player.fields.order = cart"}
  for _, product in ipairs(products) do table.insert(cart, product) end
  player.fields.order = cart
  while table.remove(cart) do nimbara.burn_money(player, 10) end
end)
nimbara.define_action("get_order", function(player) return {player.balance, player.fields.order} end)` });
const client = await cluster.connectClient("ada");
await callAction(client, "place_order", ["bread", "water"]);
expectEqual("the pair of the balance and the saved order", await callAction(client, "get_order"), [480, ["bread", "water"]]);
