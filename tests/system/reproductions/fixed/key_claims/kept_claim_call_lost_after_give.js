// A failed on_key_claim of an item is kept in its holder. If the item has another holder at the reload, the retry can't
// find it, and the call is discarded without an error. --control gives the item only after the reload.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk, waitUntil } from "../../harness/index.js";

const makeScript = (handlerBody) => `
nimbara.define_action("create_phone", function(player)
  local phone = nimbara.mint_item(player, "phone")
  nimbara.claim_key(phone, "555-0100")
  return phone
end)
nimbara.on_key_claim(function(phone, key) ${handlerBody} end)`;
const cluster = await Cluster.start({ tables: '[types.phone]\nkind = "item"', script: makeScript('error("a bug in on_key_claim")') });
const [giver, recipient] = await cluster.connectClients("ada", "bob");
const phone = await callAction(giver, "create_phone");
await waitUntil("on_key_claim has failed", () => cluster.readLog("node-0").includes("a bug in on_key_claim"));
const applyCorrection = (suffix = "") => cluster.applyFiles({ "scripts/main.lua": makeScript("phone.name = key") + suffix });
if (IS_CONTROL) await applyCorrection();
await requireOk(giver.actions.give(recipient.self, phone));
await applyCorrection();
await requireOk(recipient.actions.give(giver.self, phone));
await applyCorrection("\n-- A further reload.");
await pollCondition(() => giver.privateState.inventory[0]?.name, 30_000);
expectEqual("the name that on_key_claim sets", giver.privateState.inventory[0].name, "555-0100");
