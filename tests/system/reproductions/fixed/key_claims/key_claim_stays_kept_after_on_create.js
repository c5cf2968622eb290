// on_key_claim fails only because its object's on_create is kept. The retry of on_create then completes, but the claim's
// call stays kept until the next reload. With --return the call is on_message_return. --control omits the failure of on_create.
// With --item an item of the object is the claimant.
// Variants: --return --item
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, pollCondition, waitUntil } from "../../harness/index.js";

const CLAIMANT = hasOption("--item") ? 'nimbara.mint_item(player, "card")' : "player";
const cluster = await Cluster.start({ tables: '[types.card]\nkind = "item"\n[types.character]\nfields.outcome.type = "text"', script: `
nimbara.on_create("character", function(player) assert(nimbara.find_by_key("bank"), "the bank is missing") nimbara.mint_money(player, 100) end)
nimbara.on_login(function() end)
nimbara.define_action("create_bank", function() nimbara.claim_key(nimbara.create_object("account"), "bank") end)
nimbara.define_action("has_bank", function() return nimbara.find_by_key("bank") ~= nil end)
nimbara.define_action("start_request", function(player)
  ${hasOption("--return") ? 'nimbara.send_message(player, player, "order")' : `nimbara.claim_key(${CLAIMANT}, "bank")`}
end)
local function save_outcome(object)
  local root = object.holder or object
  if root.kind == "character" then root.fields.outcome = "refused" end
end
nimbara.on_key_claim(save_outcome)
nimbara.on_message("order", function() nimbara.refuse() end)
nimbara.on_message_return("order", save_outcome)
nimbara.define_action("get_outcome", function(player) return player.fields.outcome end)` });
const founder = await cluster.connectClient("founder");
await callAction(founder, "create_bank");
await waitUntil("the bank exists", () => callAction(founder, "has_bank"));
const account = IS_CONTROL ? "ada" : "founder";
let client = IS_CONTROL ? await cluster.connectClient(account) : founder;
await callAction(client, "start_request");
const hasOutcome = async () => (await callAction(client, "get_outcome")) === "refused";
await pollCondition(hasOutcome, 2000);
await client.logout();
client = await cluster.connectClient(account);
await pollCondition(hasOutcome, 8000);
expectEqual("whether the call has completed", await hasOutcome(), true);
