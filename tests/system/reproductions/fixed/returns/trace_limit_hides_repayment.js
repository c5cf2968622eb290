// A victim gets an item in 10,050 transfers, and then a repayment in a bag. The search for repayments ends before that bag, and the
// return pays again. --control omits those transfers.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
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
const [lentBag, bag] = await Promise.all([victim, thief].map((player) => callAction(player, "mint", { type: "bag" })));
for (let index = 0; index < (IS_CONTROL ? 0 : 201); ++index) await callAction(victim, "lend_bag", lentBag, friend.self);
await callAction(thief, "add_gold", bag);
await requireOk(thief.actions.give(victim.self, bag));
await cluster.waitForHistory(thief);
const request = { account: "victim", transfer: theft.sequence, reason: "theft" };
const { status, body } = await cluster.callApi("return", request);
expectEqual(`the status of the return (${body.error ?? body.detail})`, status, 409);
expectEqual("the status with a confirmation", (await confirmReturn(cluster, "victim", theft.sequence)).status, 200);
