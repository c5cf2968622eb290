// A victim lends a bag with 100 cash to a courier, and the thief of 50 cash hands it back. The victim's own cash counts as the
// repayment, so the return is refused. --units has units instead of cash. With --nested the thief borrows that bag of units, and
// gives it back inside another. --control lends the bag to the thief, who gives it back directly.
// Variants: --nested --units
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
local function move_goods(player, destination, count)
  if ${!hasOption("--units") && !hasOption("--nested")} then return nimbara.transfer_money(player, destination, count) end
  nimbara.transfer_item(nimbara.mint_item(player, "gold", count), player, destination, count)
end
nimbara.define_action("fill_bag", function(player, bag) move_goods(player, bag, 100) end)
nimbara.define_action("lose_goods", function(player, thief) move_goods(player, thief, 50) end)
nimbara.define_action("nest_bag", function(player, bag)
  local outer_bag = nimbara.mint_item(player, "bag")
  nimbara.transfer_item(bag, player, outer_bag)
  return outer_bag
end)` });
const [victim, thief, courier] = await cluster.connectClients("victim", "thief", "courier");
let bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "fill_bag", bag);
await callAction(victim, "lose_goods", thief.self.id);
const isRelayed = !IS_CONTROL && !hasOption("--nested");
await requireOk(victim.actions.give((isRelayed ? courier : thief).self, bag));
if (isRelayed) await requireOk(courier.actions.give(thief.self, bag));
else if (!IS_CONTROL) bag = await callAction(thief, "nest_bag", bag);
await requireOk(thief.actions.give(victim.self, bag));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("thief", ({ name, action, source_root }) => name.startsWith("transfer.") && action !== "give" && source_root?.key === "account:victim");
const { status, body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual(`the status of the return (${body.error})`, status, 200);
