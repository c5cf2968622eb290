// A thief repays 5 units in a bag, and a script then changes their field. They arrived with the lost units' fields, so they
// must still count as a repayment. --control omits the change.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.bag]\nkind = "item"\n[types.fish]\nkind = "item"\nmax_stack_size = 100\nfields.condition = { type = "text", default = "fresh" }', script: `
nimbara.define_action("fill_bag", function(_, bag) nimbara.mint_item(bag, "fish", 5) end)
nimbara.define_action("set_condition", function(_, bag) bag.items[1].fields.condition = "rotten" end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "fish", quantity: 5 }), 5));
const bag = await callAction(thief, "mint", { type: "bag" });
await callAction(thief, "fill_bag", bag);
await requireOk(thief.actions.give(victim.self, bag));
if (!IS_CONTROL) await callAction(victim, "set_condition", bag);
await cluster.waitForHistory(victim);
const theft = await cluster.waitForEntry("victim", ({ action, item_name }) => action === "give" && item_name === "fish");
expectEqual("the trace's repaid_count", (await cluster.requireApi(`trace?account=victim&transfer=${theft.sequence}`)).repaid_count, 5);
