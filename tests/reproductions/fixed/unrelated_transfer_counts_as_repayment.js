// A thief's gift of 5 units with other fields counts as a repayment, so the return of the stolen units is refused.
// With --purchase the thief steals 200 cash and later buys a ring from the victim for 200. --control omits the gift or purchase.
// Variants: --purchase
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.ring]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100\nfields.purity = { type = "text" }', script: `
nimbara.define_action("mint_gold", function(player, purity) return nimbara.mint_item(player, "gold", 5, { fields = { purity = purity } }) end)
nimbara.define_action("rob", function(player, _, target) nimbara.transfer_money(target, player, 200) end)
nimbara.define_action("buy", function(player, _, seller)
  nimbara.transfer_item(nimbara.find_item(seller, "ring"), seller, player)
  nimbara.transfer_money(player, seller, 200)
end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
if (hasOption("--purchase")) {
  await callAction(victim, "mint", { type: "ring" });
  await callAction(thief, "rob", 0, victim.self);
  if (!IS_CONTROL) await callAction(thief, "buy", 0, victim.self);
} else {
  await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint_gold", "pure"), 5));
  if (!IS_CONTROL) await requireOk(thief.actions.give(victim.self, await callAction(thief, "mint_gold", "fake"), 5));
}
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action, name }) => action === "give" || name === "transfer.cash");
const { status, body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual(`the status of the return (${body.error})`, status, 200);
