// The TypeScript client's `buy` ignores the price of a copy of the Item. --control passes the received one.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, waitUntil } from "../harness/index.js";

const cluster = await Cluster.start({ tables: `
[types.sandwich]
kind = "item"
price = 3
[placements.shop]
type = "shop"
position_m = [52, 50]
items = [{ type = "sandwich" }]`, script: 'nimbara.define_action("set_price", function(_, price, shop) shop.items[1].price = price end)' });
const buyer = await cluster.connectClient("buyer");
const shop = await findObject(buyer, "shop");
buyer.inspect(shop);
const receivedItem = await waitUntil("the shop's contents arrive", () => buyer.inspection?.contents[0]);
const shownItem = IS_CONTROL ? receivedItem : structuredClone(receivedItem);
await callAction(buyer, "set_price", 450, shop);
await waitUntil("the new price arrives", () => buyer.inspection.contents[0].price === 450);
expectEqual("the result of buying at the former price", (await buyer.actions.buy(shop, shownItem)).code, "terms_changed");
