// A kept on_key_claim whose retry sends its item in a message stays in that item, and completes again at the next reload.
// In --control the handler never fails, so no call is kept.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, waitUntil } from "../../harness/index.js";

const makeScript = (hasError) => `
nimbara.define_action("order_phone", function(player, recipient)
  local phone = nimbara.mint_item(player, "phone")
  phone.fields.recipient = recipient
  nimbara.claim_key(phone, "555-0100")
end)
nimbara.on_key_claim(function(phone)
  if ${hasError} then error("a bug in on_key_claim") end
  local recipient = phone.fields.recipient
  nimbara.mint_money(recipient, 100)
  if phone.holder ~= recipient then nimbara.send_message(phone.holder, recipient, "delivery", {items = {phone}}) end
end)`;
const cluster = await Cluster.start({ tables: '[types.phone]\nkind = "item"\nfields.recipient.type = "object"', script: makeScript(!IS_CONTROL) });
const [sender, recipient] = await cluster.connectClients("ada", "bob");
await callAction(sender, "order_phone", recipient.self.id);
if (!IS_CONTROL) await waitUntil("on_key_claim has failed", () => cluster.readLog("node-0").includes("a bug in on_key_claim"));
await cluster.applyFiles({ "scripts/main.lua": makeScript(false) });
await pollCondition(() => recipient.privateState.inventory.length === 1, 15_000);
expectEqual("the recipient's item count", recipient.privateState.inventory.length, 1);
await cluster.applyFiles({ "scripts/main.lua": `${makeScript(false)}\n-- A further reload.` });
await sleep(2000);
expectEqual("the recipient's balance", recipient.privateState.balance, 600);
