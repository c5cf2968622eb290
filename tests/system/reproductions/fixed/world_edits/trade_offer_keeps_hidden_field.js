// After `apply` has made an item's field server-only, a new login of an offer's recipient still receives its value in that
// pending offer. --control makes the offer after the apply.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireOk, waitUntil } from "../../harness/index.js";

const makeTables = (visibility) => `[types.card]\nkind = "item"\nfields.code = { type = "text", visibility = "${visibility}" }`;
const cluster = await Cluster.start({ tables: makeTables("public"), script: `
nimbara.define_action("create_card", function(player)
  local card = nimbara.mint_item(player, "card")
  card.fields.code = "4711"
  return card
end)` });
const [offerer, recipient] = await cluster.connectClients("ada", "bob");
const item = await callAction(offerer, "create_card");
const offerCard = () => requireOk(offerer.actions.offerTrade(recipient.self.id, { item }, { cash: 1 }));
if (!IS_CONTROL) await offerCard();
await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables("server")) });
await waitUntil("the card's field is hidden", () => !offerer.privateState.inventory[0].fields.code);
if (IS_CONTROL) await offerCard();
const client = await cluster.connectClient("bob");
const offer = await waitUntil("the offer has arrived", () => client.privateState?.tradeOffers[0]);
expectEqual("the set of fields of the offered item", offer.offeredItem.fields, {});
