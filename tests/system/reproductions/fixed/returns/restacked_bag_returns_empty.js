// A thief with 10 units of its own adds them to a stolen bag's 10 equal units, and takes 10 out again. The bag is as it was at the
// transfer, but returns empty, and the transfer counts as returned.
// --control omits both moves.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("pack_gold", function(player, bag) nimbara.transfer_item(nimbara.mint_item(player, "gold", 10), player, bag, 10) end)
nimbara.define_action("unpack_gold", function(player, bag) nimbara.transfer_item(bag.items[1], bag, player, 10) end)
nimbara.define_action("count_gold", function(_, bag) return bag.items[1] and bag.items[1].quantity or 0 end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "pack_gold", bag);
await requireOk(victim.actions.give(thief.self, bag));
if (!IS_CONTROL) for (const name of ["pack_gold", "unpack_gold"]) await callAction(thief, name, bag);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { status, body } = await confirmReturn(cluster, "victim", theft.sequence);
expectEqual(`the status of the return (${body.error})`, status, 200);
expectEqual("the bag's unit count", await callAction(victim, "count_gold", bag), 10);
