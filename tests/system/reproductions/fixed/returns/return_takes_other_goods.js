// The return of a bag also takes the ring that its holder put in later. With --stack, the return of a pizza
// takes it from a third party, although the thief has four. --control omits the storing or the gift.
// Variants: --stack
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const isStack = hasOption("--stack");
const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.bag]\nkind = "item"\n[types.ring]\nkind = "item"\n[types.pizza]\nkind = "item"\nmax_stack_size = 20', script: `
nimbara.define_action("store_ring", function(player) nimbara.transfer_item(nimbara.find_item(player, "ring"), player, nimbara.find_item(player, "bag")) end)
local function count_units(holder, type_name)
  local unit_count = 0
  for _, item in ipairs(holder.items) do unit_count = unit_count + (item.type == type_name and item.quantity or 0) + count_units(item, type_name) end
  return unit_count
end
nimbara.define_action("count_units", count_units)` });
const [victim, thief, bystander] = await cluster.connectClients("victim", "thief", "bystander");
await requireOk(victim.actions.give(thief.self.id, await callAction(victim, "mint", { type: isStack ? "pizza" : "bag" })));
await callAction(thief, "mint", isStack ? { type: "pizza", quantity: 4 } : { type: "ring" });
if (isStack) {
  const stacks = [...thief.privateState.inventory].sort((first, second) => first.quantity - second.quantity);
  if (stacks.length === 2) await requireOk(thief.actions.mergeStacks(stacks[1], stacks[0]));
  if (!IS_CONTROL) await requireOk(thief.actions.give(bystander.self.id, thief.privateState.inventory[0], 1));
} else if (!IS_CONTROL) {
  await callAction(thief, "store_ring");
}
const countOtherGoods = () => (isStack ? callAction(bystander, "count_units", "pizza") : callAction(thief, "count_units", "ring"));
const expectedCount = await countOtherGoods();
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { status } = await confirmReturn(cluster, "victim", theft.sequence);
expectEqual("the status of the return", status, 200);
expectEqual(`the number of ${isStack ? "the bystander's pizzas" : "the thief's own rings"}`, await countOtherGoods(), expectedCount);
const countVictimUnits = (type) => callAction(victim, "count_units", type);
expectEqual("the victim's counts of bags, rings and pizzas", await Promise.all(["bag", "ring", "pizza"].map(countVictimUnits)), isStack ? [0, 0, 1] : [1, 0, 0]);
