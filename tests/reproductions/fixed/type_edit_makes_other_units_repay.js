// After an edit raises the type's version, a gift of units with other fields counts as the repayment of an earlier theft.
// --control omits the edit.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireOk } from "../harness/index.js";

const tables = '[types.gold]\nkind = "item"\nmax_stack_size = 100\nfields.purity = { type = "text", default = "pure" }';
const cluster = await Cluster.start({ hasConsole: true, tables,
  script: 'nimbara.define_action("mint_fake_gold", function(player) return nimbara.mint_item(player, "gold", 5, { fields = { purity = "fake" } }) end)' });
const [victim, thief] = await cluster.connectClients("victim", "thief");
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: 5 }), 5));
if (!IS_CONTROL) await cluster.applyFiles({ "world.toml": makeWorldFile(`${tables}\nversion = 2`), "scripts/migration.lua": 'nimbara.define_migration("gold", 2, function() end)' });
await requireOk(thief.actions.give(victim.self, await callAction(thief, "mint_fake_gold"), 5));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action, source_root }) => action === "give" && source_root.key === "account:victim");
const { status, body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual(`the status of the return (${body.error})`, status, 200);
