// A thief merges a stolen bag's 10 units into 5 units of a second victim, and puts the stack in the bag. The bag's return leaves 5
// with the thief, but the second's return takes 5 from the first victim. With --later the second is robbed after the first, and its
// units have no source. --control adds the 5 units to the bag's stack instead.
// Variants: --later
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("fill_bag", function(_, bag) nimbara.mint_item(bag, "gold", 10) end)
nimbara.define_action("unpack_gold", function(player, bag) nimbara.transfer_item(bag.items[1], bag, player, 10) end)
nimbara.define_action("pack_gold", function(player, bag)
  local gold = nimbara.find_item(player, "gold")
  nimbara.transfer_item(gold, player, bag, gold.quantity)
end)
local function count_gold(holder)
  local count = 0
  for _, item in ipairs(holder.items) do count = count + (item.type == "gold" and item.quantity or 0) + count_gold(item) end
  return count
end
nimbara.define_action("count_gold", count_gold)` });
const [first, second, thief] = await cluster.connectClients("first", "second", "thief");
const bag = await callAction(first, "mint", { type: "bag" });
await callAction(first, "fill_bag", bag);
const thefts = [[first, bag, 1], [second, await callAction(second, "mint", { type: "gold", quantity: 5 }), 5]];
for (const [victim, item, quantity] of hasOption("--later") ? thefts : thefts.reverse()) await requireOk(victim.actions.give(thief.self, item, quantity));
if (!IS_CONTROL) await callAction(thief, "unpack_gold", bag);
await callAction(thief, "pack_gold", bag);
for (const account of ["first", "second"]) {
  await cluster.waitForHistory(thief);
  const { sequence } = await cluster.waitForEntry(account, ({ action }) => action === "give");
  const { status, body } = await cluster.callApi("return", { account, transfer: sequence, reason: "theft" });
  console.log(account, status, body.error ?? body.detail);
}
expectEqual("the unit counts of first, second and thief", await Promise.all([first, second, thief].map((player) => callAction(player, "count_gold"))), [10, 5, 0]);
