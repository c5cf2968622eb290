// A thief nests two stolen bags, and merges the outer one's 10 units into the inner one's 5. The outer bag's return splits those 5
// into the thief's inventory, so the inner bag returns empty. --control omits the merge.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("create_bag", function(player, quantity)
  local bag = nimbara.mint_item(player, "bag")
  nimbara.mint_item(bag, "gold", quantity)
  return bag
end)
nimbara.define_action("nest_bags", function(player, bags)
  if ${!IS_CONTROL} then nimbara.transfer_item(bags[1].items[1], bags[1], bags[2], 10) end
  nimbara.transfer_item(bags[2], player, bags[1])
end)
nimbara.define_action("count_gold", function(player)
  local gold = player.items[1] and nimbara.find_item(player.items[1], "gold")
  return gold and gold.quantity or 0
end)` });
const [first, second, thief] = await cluster.connectClients("first", "second", "thief");
const bags = [await callAction(first, "create_bag", 10), await callAction(second, "create_bag", 5)];
for (const [index, victim] of [first, second].entries()) await requireOk(victim.actions.give(thief.self, bags[index]));
await callAction(thief, "nest_bags", bags);
for (const account of ["first", "second"]) {
  await cluster.waitForHistory(thief);
  const { sequence } = await cluster.waitForEntry(account, ({ action }) => action === "give");
  console.log(account, (await cluster.callApi("return", { account, transfer: sequence, reason: "theft" })).status);
}
expectEqual("the victims' unit counts", await Promise.all([first, second].map((player) => callAction(player, "count_gold"))), [10, 5]);
