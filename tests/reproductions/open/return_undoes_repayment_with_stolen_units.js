// A thief passes one victim's units to an accomplice, robs a second, and repays the first with those units. The second's return
// takes them, so staff must return the first transfer again. --control omits the repayment.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100',
  script: 'nimbara.define_action("get_stack", function(player) return player.items[1] end)' });
const [first, second, thief, accomplice] = await cluster.connectClients("first", "second", "thief", "accomplice");
const giveUnits = async (giver, receiver, quantity) => requireOk(giver.actions.give(receiver.self, await callAction(giver, "get_stack"), quantity));
for (const [player, quantity] of [[first, 4], [second, 4]]) await callAction(player, "mint", { type: "gold", quantity });
await giveUnits(first, thief, 4);
await giveUnits(thief, accomplice, 4);
await giveUnits(second, thief, 4);
if (!IS_CONTROL) await giveUnits(thief, first, 4);
await cluster.waitForHistory(thief);
for (const account of ["first", "second"]) {
  const { sequence } = await cluster.waitForEntry(account, ({ action }) => action === "give");
  for (const { item } of (await cluster.requireApi(`trace?account=${account}&transfer=${sequence}`)).sources) {
    await cluster.requireApi("return", { account, transfer: sequence, item: `id:${item.id}`, reason: "theft" });
  }
}
for (const victim of [first, second]) await callAction(victim, "ping");
const countUnits = ({ privateState }) => privateState.inventory.reduce((sum, { quantity }) => sum + quantity, 0);
expectEqual("the pair of the victims' unit counts", [first, second].map(countUnits), [4, 4]);
