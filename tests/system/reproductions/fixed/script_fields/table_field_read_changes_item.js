// Reading an unset table field changes the item, so every purchase of it fails. --control reads an integer field.
import { Cluster, IS_CONTROL, expectEqual, findObject, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[types.ore]
kind = "item"
price = 5
fields.tags = { type = "table", visibility = "public" }
fields.grade = { type = "integer", visibility = "public" }
[placements.store]
type = "shop"
position_m = [52, 50]
items = [{ type = "ore" }]`, script: `
nimbara.before_action("buy", function(_, action)
  if action.item.fields.${IS_CONTROL ? "grade == 9" : "tags.is_stolen"} then nimbara.refuse("stolen goods") end
end)` });
const buyer = await cluster.connectClient("ada");
const shop = await findObject(buyer, "shop");
buyer.inspect(shop);
const item = await waitUntil("the shop's contents arrive", () => buyer.inspection?.contents[0]);
expectEqual("the result of buying an unchanged item", (await buyer.actions.buy(shop, item)).code, "ok");
