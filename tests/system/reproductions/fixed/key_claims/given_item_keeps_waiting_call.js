// An item's on_key_claim fails only because its holder's on_create is kept. After the item has changed holder and that
// on_create has completed, the call stays kept until the next reload. --control omits the change of holder.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.card]\nkind = "item"\n[types.character]\nfields.card_key.type = "text"', script: `
nimbara.on_create("character", function() assert(nimbara.find_by_key("bank"), "the bank is missing") end)
nimbara.on_login(function() end)
nimbara.define_action("create_bank", function() nimbara.claim_key(nimbara.create_object("account"), "bank") end)
nimbara.define_action("has_bank", function() return nimbara.find_by_key("bank") ~= nil end)
nimbara.define_action("create_card", function(player)
  local card = nimbara.mint_item(player, "card")
  nimbara.claim_key(card, "card:1")
  return card
end)
nimbara.on_key_claim(function(card, key)
  if key == "bank" then return end
  card.holder.fields.card_key = key
  card.name = key
end)` });
let founder = await cluster.connectClient("founder");
const card = await callAction(founder, "create_card");
await waitUntil("on_key_claim has failed", () => cluster.readLog("node-0").includes("correct on_create"));
await callAction(founder, "create_bank");
await waitUntil("the bank exists", () => callAction(founder, "has_bank"));
const recipient = await cluster.connectClient("ada");
if (!IS_CONTROL) await requireOk(founder.actions.give(recipient.self, card));
await founder.logout();
founder = await cluster.connectClient("founder");
const hasName = () => (IS_CONTROL ? founder : recipient).privateState?.inventory[0]?.name === "card:1";
expectEqual("whether the call has completed", await pollCondition(hasName, 5000), true);
