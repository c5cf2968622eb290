// A thief's gift of 5 units with other fields becomes a repayment once the victim consumes it, and the return is refused.
// --control keeps the gift.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100\nfields.purity = { type = "text" }',
  script: 'nimbara.define_action("mint_gold", function(player, purity) return nimbara.mint_item(player, "gold", 5, { fields = { purity = purity } }) end)' });
const [victim, thief] = await cluster.connectClients("victim", "thief");
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint_gold", "pure"), 5));
const gift = await callAction(thief, "mint_gold", "fake");
await requireOk(thief.actions.give(victim.self, gift, 5));
if (!IS_CONTROL) await requireOk(victim.actions.consume(gift, 5));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { status, body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual(`the status of the return (${body.error})`, status, 200);
