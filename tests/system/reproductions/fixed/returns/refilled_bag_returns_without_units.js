// A thief with 20 units of its own takes 6 of a stolen bag's 10 equal units out, and puts 6 back. The bag is as it was at the
// transfer, but returns with 4, and the transfer counts as returned. With --all the thief moves all 10, and the bag returns empty.
// Those 10 are then another stack, so they need a second return. --control omits both moves.
// Variants: --all
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("pack_gold", function(player, count) nimbara.transfer_item(nimbara.find_item(player, "gold"), player, nimbara.find_item(player, "bag"), count) end)
nimbara.define_action("unpack_gold", function(player, count)
  local bag = nimbara.find_item(player, "bag")
  nimbara.transfer_item(bag.items[1], bag, player, count)
end)
nimbara.define_action("count_gold", function(_, holder)
  local gold = nimbara.find_item(holder, "gold")
  return gold and gold.quantity or 0
end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
for (const [player, quantity] of [[victim, 10], [thief, 20]]) await callAction(player, "mint", { type: "gold", quantity });
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "pack_gold", 10);
await requireOk(victim.actions.give(thief.self, bag));
if (!IS_CONTROL) for (const name of ["unpack_gold", "pack_gold"]) await callAction(thief, name, hasOption("--all") ? 10 : 6);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const isReplaced = hasOption("--all") && !IS_CONTROL;
const { body } = await confirmReturn(cluster, "victim", theft.sequence);
if (isReplaced) {
  expectEqual("the detail of the first return", body.detail, "1 x bag (without 10 x gold) from thief; 10 x gold not returned");
  await confirmReturn(cluster, "victim", theft.sequence);
}
expectEqual(`the returned unit count (${body.error ?? body.detail})`, await callAction(victim, "count_gold", isReplaced ? victim.self.id : bag), 10);
