// A bystander deposits 80 cash in a stolen bag in a stash, and the thief then withdraws the stolen 100. The return gives the
// bystander's 80 to the victim. --units uses units of one stack instead of cash. With --control the withdrawal precedes the deposit.
// Variants: --units
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.locker]\nkind = "container"\n[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 1000', script: `
local function move_goods(source, destination, count)
  if not ${hasOption("--units")} then return nimbara.transfer_money(source, destination, count) end
  nimbara.transfer_item(nimbara.find_item(source, "gold"), source, destination, count)
end
nimbara.define_action("create_stash", function(player) return nimbara.create_object("locker", { position = player }) end)
nimbara.define_action("deposit_goods", function(player, values) move_goods(player, nimbara.find_item(values.holder, "bag"), values.count) end)
nimbara.define_action("withdraw_goods", function(player, holder) move_goods(nimbara.find_item(holder, "bag"), player, 100) end)
nimbara.define_action("count_goods", function(player)
  local bag = nimbara.find_item(player, "bag")
  return bag and bag.balance + (bag.items[1] and bag.items[1].quantity or 0) or 0
end)` });
const [victim, thief, bystander] = await cluster.connectClients("victim", "thief", "bystander");
for (const [player, quantity] of [[victim, 100], [bystander, 80]]) await callAction(player, "mint", { type: "gold", quantity });
const stash = await callAction(thief, "create_stash");
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "deposit_goods", { holder: victim.self.id, count: 100 });
await requireOk(victim.actions.give(thief.self, bag));
await requireOk(thief.actions.store(stash, bag));
if (IS_CONTROL) await callAction(thief, "withdraw_goods", stash);
await callAction(bystander, "deposit_goods", { holder: stash, count: 80 });
if (!IS_CONTROL) await callAction(thief, "withdraw_goods", stash);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual(`the bystander's goods that the victim got (${body.error ?? body.detail})`, await callAction(victim, "count_goods"), 0);
