// Units without a migration's undeclared value count as the repayment of stolen units with it, although they can't merge.
// The victim lacks the value after its declaration. In --control the migration's edit declares the field.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireOk } from "../harness/index.js";

const tables = '[types.card]\nkind = "item"\nmax_stack_size = 100';
const makeEdit = (isDeclared) => ({ "world.toml": makeWorldFile(`${tables}\nversion = 2\n${isDeclared ? 'fields.credit.type = "integer"' : ""}`),
  "scripts/migration.lua": 'nimbara.define_migration("card", 2, function(fields) fields.credit = 400 end)' });
const cluster = await Cluster.start({ hasConsole: true, tables,
  script: 'nimbara.define_action("get_credit", function(player) return player.items[1].fields.credit end)' });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const cards = await callAction(victim, "mint", { type: "card", quantity: 5 });
await cluster.applyFiles(makeEdit(IS_CONTROL));
await requireOk(victim.actions.give(thief.self, cards, 5));
await requireOk(thief.actions.give(victim.self, await callAction(thief, "mint", { type: "card", quantity: 5 }), 5));
await cluster.applyFiles(makeEdit(true));
console.log("the credit of the victim and the thief:", await callAction(victim, "get_credit"), await callAction(thief, "get_credit"));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action, source_root }) => action === "give" && source_root.key === "account:victim");
const { status, body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual(`the status of the return (${body.error})`, status, 200);
