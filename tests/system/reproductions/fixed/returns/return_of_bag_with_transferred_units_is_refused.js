// A thief adds 10 units from another player to a stolen bag's 10 equal units, and takes 10 out again. The bag is as it was at the
// transfer, but its return is refused. --control omits both moves.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("pack_gold", function(player, bag) nimbara.transfer_item(nimbara.find_item(player, "gold"), player, bag, 10) end)
nimbara.define_action("unpack_gold", function(player, bag) nimbara.transfer_item(bag.items[1], bag, player, 10) end)` });
const [victim, thief, giver] = await cluster.connectClients("victim", "thief", "giver");
const mintGold = (player) => callAction(player, "mint", { type: "gold", quantity: 10 });
const bag = await callAction(victim, "mint", { type: "bag" });
await mintGold(victim);
await callAction(victim, "pack_gold", bag);
await requireOk(victim.actions.give(thief.self, bag));
await requireOk(giver.actions.give(thief.self, await mintGold(giver), 10));
if (!IS_CONTROL) for (const name of ["pack_gold", "unpack_gold"]) await callAction(thief, name, bag);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { status, body } = await confirmReturn(cluster, "victim", theft.sequence);
expectEqual(`the status of the return (${body.error})`, status, 200);
