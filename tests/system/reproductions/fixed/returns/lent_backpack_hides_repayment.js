// A victim lends a bag of 200 items to a friend 300 times. The thief then repays in a pouch. The trace exceeds its entry limit and
// silently ignores that repayment, so the victim is paid twice. --control lends the bag 50 times.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.bag]\nkind = "item"\n[types.pebble]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("add_pebbles", function(_, bag) for _ = 1, 50 do nimbara.mint_item(bag, "pebble") end end)
nimbara.define_action("add_gold", function(_, bag) nimbara.mint_item(bag, "gold", 5) end)
nimbara.define_action("lend_bag", function(player, bag, friend)
  for _ = 1, 50 do
    nimbara.transfer_item(bag, player, friend)
    nimbara.transfer_item(bag, friend, player)
  end
end)` });
const [victim, thief, friend] = await cluster.connectClients("victim", "thief", "friend");
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: 5 }), 5));
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const [bag, pouch] = await Promise.all([victim, thief].map((player) => callAction(player, "mint", { type: "bag" })));
for (let index = 0; index < 4; ++index) await callAction(victim, "add_pebbles", bag);
for (let index = 0; index < (IS_CONTROL ? 1 : 6); ++index) await callAction(victim, "lend_bag", bag, friend.self);
await callAction(thief, "add_gold", pouch);
await requireOk(thief.actions.give(victim.self, pouch));
await cluster.waitForHistory(thief);
const { status, body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual(`the status of the return (${body.error ?? body.detail})`, status, 409);
