// After a theft, the victim takes its own backpack from its own stash 450 times, and each time puts one unit in it and uses that unit.
// The history has under 2,000 entries and nothing was repaid, but the return is refused for exceeding the search's limit of 100,000
// entries. --control has 50 such cycles.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.locker]\nkind = "container"\n[types.bag]\nkind = "item"\n[types.book]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("create_stash", function(player) return nimbara.create_object("locker", { position = player }) end)
nimbara.define_action("use_backpack", function(player, values)
  nimbara.burn_item(values.bag.items[1], values.bag)
  nimbara.mint_item(values.bag, "gold", 1)
  nimbara.transfer_item(values.bag, player, values.stash)
  nimbara.transfer_item(values.bag, values.stash, player)
end)
nimbara.define_action("add_gold", function(_, bag) nimbara.mint_item(bag, "gold", 1) end)` });
const [victim, thief, friend] = await cluster.connectClients("victim", "thief", "friend");
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: 5 }), 5));
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
await requireOk(thief.actions.give(friend.self, await callAction(thief, "mint", { type: "book" })));
const stash = await callAction(victim, "create_stash");
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "add_gold", bag);
for (let index = 0; index < (IS_CONTROL ? 50 : 450); ++index) await callAction(victim, "use_backpack", { bag, stash });
await cluster.waitForHistory(thief);
const { status, body } = await confirmReturn(cluster, "victim", theft.sequence);
expectEqual(`the status of the return (${body.error ?? body.detail})`, status, 200);
