// A thief with 20 units of its own takes 6 of a stolen bag's 10 equal units out, and puts 6 back. The bag is as it was at the
// transfer, but returns with 4, and the transfer counts as returned. With --all the thief moves all 10, and the bag returns empty.
// A refusal followed by a return by item passes. --control omits both moves.
// Variants: --all
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("pack_gold", function(player, count) nimbara.transfer_item(nimbara.find_item(player, "gold"), player, nimbara.find_item(player, "bag"), count) end)
nimbara.define_action("unpack_gold", function(player, count)
  local bag = nimbara.find_item(player, "bag")
  nimbara.transfer_item(bag.items[1], bag, player, count)
end)
nimbara.define_action("count_gold", function(_, bag) return bag.items[1] and bag.items[1].quantity or 0 end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
for (const [player, quantity] of [[victim, 10], [thief, 20]]) await callAction(player, "mint", { type: "gold", quantity });
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "pack_gold", 10);
await requireOk(victim.actions.give(thief.self, bag));
if (!IS_CONTROL) for (const name of ["unpack_gold", "pack_gold"]) await callAction(thief, name, hasOption("--all") ? 10 : 6);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { status, body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
if (status === 400) await cluster.requireApi("return", { account: "victim", item: `id:${bag}`, reason: "theft" });
expectEqual(`the bag's unit count (${body.error ?? body.detail})`, await callAction(victim, "count_gold", bag), 10);
