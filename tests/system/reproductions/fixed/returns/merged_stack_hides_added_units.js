// A bystander stores 1 unit in a stolen empty bag and takes it out, five times, and then stores 5. Each deletion of an emptied stack
// counts as a removed unit, so the return takes the 5 units. --control omits the five cycles.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("pack", function(player, quantity) nimbara.transfer_item(nimbara.find_item(player, "gold"), player, nimbara.find_item(player, "bag"), quantity) end)
nimbara.define_action("unpack", function(player, bag) nimbara.transfer_item(bag.items[1], bag, player) end)` });
const [victim, thief, bystander] = await cluster.connectClients("victim", "thief", "bystander");
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(bystander, "mint", { type: "gold", quantity: 20 });
await requireOk(victim.actions.give(thief.self, bag));
await requireOk(thief.actions.give(bystander.self, bag));
for (let index = 0; index < (IS_CONTROL ? 0 : 5); ++index) {
  await callAction(bystander, "pack", 1);
  await callAction(bystander, "unpack", bag);
}
await callAction(bystander, "pack", 5);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { status, body } = await confirmReturn(cluster, "victim", theft.sequence);
expectEqual(`the status of the return (${body.error ?? `${body.result}: ${body.detail}`})`, status, 200);
await cluster.waitForHistory(victim);
expectEqual("the victim's items", (await cluster.requireApi("object?object=victim")).contents.map(({ type }) => type), ["bag"]);
await callAction(bystander, "ping");
const { inventory } = bystander.privateState;
expectEqual("the bystander's unit count", inventory.reduce((sum, { quantity }) => sum + quantity, 0), 20);
