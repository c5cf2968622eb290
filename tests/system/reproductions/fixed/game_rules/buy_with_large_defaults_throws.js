// TypeScript `buy` and `sell` copy every public field, defaults included, into `expected`. If those exceed 16 KiB, as valid
// world files allow, they throw RangeError, so the item can't be bought or sold.
// --control shortens each default to 5,000 bytes.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, waitUntil } from "../../harness/index.js";

const fields = ["text_en", "text_de", "text_ja"].map((name) =>
  `${name} = { type = "text", visibility = "public", default = "${"x".repeat(IS_CONTROL ? 5000 : 6000)}" }\n`).join("");
const cluster = await Cluster.start({
  script: 'nimbara.define_action("write_book", function(player) player.items[1].fields.text_en = "notes" end)',
  tables: `[types.book]\nkind = "item"\nprice = 5\n[types.book.fields]\n${fields}[placements.shop]\ntype = "shop"\nposition_m = [52, 50]\nitems = [{ type = "book" }]` });
const client = await cluster.connectClient("ada");
const shop = await findObject(client, "shop");
client.inspect(shop);
const book = await waitUntil("the inspection has the book", () => client.inspection?.contents[0]);
const buyBook = async () => (await client.actions.buy(shop, book)).code;
expectEqual("the result of buy", await buyBook().catch(String), "ok");
await callAction(client, "write_book");
expectEqual("the result of sell with the former fields", (await client.actions.sell(shop, book)).code, "terms_changed");
