// A script changes a field of the thief's own units while they are in a bag. The thief gives the victim that bag, and the units count
// as a repayment although they arrive with other fields. --control changes the field before the units enter the bag.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.bag]\nkind = "item"\n[types.fish]\nkind = "item"\nmax_stack_size = 100\nfields.condition = { type = "text", default = "fresh" }', script: `
nimbara.define_action("fill_bag", function(player, bag)
  local fish = nimbara.mint_item(player, "fish", 5)
  if ${IS_CONTROL} then fish.fields.condition = "rotten" end
  nimbara.transfer_item(fish, player, bag, 5)
end)
nimbara.define_action("set_condition", function(_, bag) bag.items[1].fields.condition = "rotten" end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const bag = await callAction(thief, "mint", { type: "bag" });
for (const name of ["fill_bag", "set_condition"]) await callAction(thief, name, bag);
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "fish", quantity: 5 }), 5));
await requireOk(thief.actions.give(victim.self, bag));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action, item_name }) => action === "give" && item_name === "fish");
const { status, body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual(`the status of the return (${body.error})`, status, 200);
