// A player with 8 MiB can't accept a swap of two items of equal size, because it receives before it gives.
// --control makes the full player the offerer of the same swap.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: '[types.book]\nkind = "item"\n[types.book.fields]\ntext = { type = "text" }',
  script: `
nimbara.define_action("mint_books", function(player, count)
  for _ = 1, count do nimbara.mint_item(player, "book", 1, { fields = { text = string.rep("x", 8000) } }) end
end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await callAction(ada, "mint_books", 1);
for (const count of [100, 10, 1]) while ((await bob.actions.call("mint_books", count)).isOk);
const [offerer, partner] = IS_CONTROL ? [bob, ada] : [ada, bob];
const { sequence } = await requireOk(offerer.actions.offerTrade(partner.self.id,
  { item: offerer.privateState.inventory[0] }, { item: partner.privateState.inventory[0] }));
expectEqual("the result of accept_trade", (await partner.actions.acceptTrade({ offerer: offerer.self.id, sequence })).code, "ok");
