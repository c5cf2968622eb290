// Without a fault, on one shard, 30 players each replace their listing in one handler, which deletes the old record and creates a
// new one. So exactly 30 listings exist at every moment, but a page has fewer. While the query waits for earlier on_create calls,
// further replacements are saved. The page then has their deletions, and omits their new records. --control has no on_create.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[types.character.fields]
listing = { type = "object" }
[types.listing]
kind = "record"
fields.seller = { type = "object" }
fields.is_open = { type = "boolean" }
indexes.by_seller = { fields = ["seller"] }`, script: `
${IS_CONTROL ? "" : 'nimbara.on_create("listing", function(listing) listing.fields.is_open = true end)'}
nimbara.define_action("replace_listing", function(player)
  if player.fields.listing then nimbara.delete_object(player.fields.listing) end
  player.fields.listing = nimbara.create_object("listing", {fields = {seller = player}})
end)
nimbara.define_action("count_listings", function() return #nimbara.query_index("listing", "by_seller", {limit = 100}) end)` });
const [reader, ...sellers] = await cluster.connectClients("reader", ...Array.from({ length: 30 }, (_, index) => `seller${index}`));
await Promise.all(sellers.map((seller) => callAction(seller, "replace_listing")));
sellers.forEach(async (seller) => {
  for (; ; await sleep(200 * Math.random())) await seller.actions.call("replace_listing").catch(() => {});
});
for (let round = 0; round < 300; ++round, await sleep(60 * Math.random())) {
  expectEqual(`the number of listings in page ${round}`, await callAction(reader, "count_listings"), 30);
}
