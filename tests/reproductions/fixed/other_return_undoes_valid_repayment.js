// A thief repays the first victim in full. A courier then gives that victim 3 units of the second, whose return takes them.
// That reduces the repayment, which had none of those units, so the first is paid twice. --control omits the courier's gift.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100',
  script: 'nimbara.define_action("get_stack", function(player) return player.items[1] end)' });
const [first, second, thief, courier, accomplice] = await cluster.connectClients("first", "second", "thief", "courier", "accomplice");
const giveUnits = async (giver, receiver, quantity) => requireOk(giver.actions.give(receiver.self, await callAction(giver, "get_stack"), quantity));
for (const [player, quantity] of [[first, 5], [second, 3], [thief, 5]]) await callAction(player, "mint", { type: "gold", quantity });
await giveUnits(second, thief, 3);
await giveUnits(first, thief, 5);
await giveUnits(thief, first, 5);
await giveUnits(thief, courier, 3);
await giveUnits(thief, accomplice, 5); // A return would take the thief's units first.
if (!IS_CONTROL) await giveUnits(courier, first, 3);
await cluster.waitForHistory(thief);
for (const account of ["second", "first"]) {
  const { sequence } = await cluster.waitForEntry(account, ({ action }) => action === "give");
  await cluster.callApi("return", { account, transfer: sequence, reason: "theft" });
}
await callAction(first, "ping");
expectEqual("the first victim's unit count", first.privateState.inventory.reduce((sum, { quantity }) => sum + quantity, 0), 5);
