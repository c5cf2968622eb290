// A player buys 5 units from the victim, later steals 5, and gives 5 back. The repayment settles the sale, so the return pays again.
// With --cash the victim buys units from the thief between a theft of 200 cash and its repayment. --control omits the sale.
// Variants: --cash
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption } from "../harness/index.js";

const hasCash = hasOption("--cash");
const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
local function pass_goods(giver, receiver)
  if ${hasCash} then nimbara.transfer_money(giver, receiver, 200) else nimbara.transfer_item(giver.items[1], giver, receiver, 5) end
end
nimbara.define_action("rob", function(player, _, target) pass_goods(target, player) end)
nimbara.define_action("repay", function(player, _, target) pass_goods(player, target) end)
nimbara.define_action("purchase", function(player, _, seller)
  nimbara.transfer_item(seller.items[1], seller, player, 5)
  nimbara.transfer_money(player, seller, 200)
end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
async function countGoods() {
  await callAction(victim, "ping");
  return hasCash ? victim.privateState.balance : victim.privateState.inventory.reduce((sum, { quantity }) => sum + quantity, 0);
}
await callAction(hasCash ? thief : victim, "mint", { type: "gold", quantity: 20 });
if (!IS_CONTROL && !hasCash) await callAction(thief, "purchase", 0, victim.self);
await callAction(thief, "rob", 0, victim.self);
if (!IS_CONTROL && hasCash) await callAction(victim, "purchase", 0, thief.self);
await callAction(thief, "repay", 0, victim.self);
await cluster.waitForHistory(thief);
const expectedCount = await countGoods();
const theft = await cluster.waitForEntry("victim", (entry) => JSON.stringify(entry).includes("rob") && /units|cash/.test(entry.name));
await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual("the victim's total", await countGoods(), expectedCount);
