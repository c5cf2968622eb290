// A thief repays the first victim in full. A courier then gives that victim 3 units of the second, whose return takes them.
// That reduces the repayment, which had none of those units, so the first is paid twice. --control omits the courier's gift.
// With --kept the thief keeps its last 5 units, so the second's return takes 3 of those, and the first keeps the gift.
// Variants: --kept
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100',
  script: 'nimbara.define_action("get_stack", function(player) return player.items[1] end)' });
const [first, second, thief, courier, accomplice] = await cluster.connectClients("first", "second", "thief", "courier", "accomplice");
const giveUnits = async (giver, receiver, quantity) => requireOk(giver.actions.give(receiver.self, await callAction(giver, "get_stack"), quantity));
for (const [player, quantity] of [[first, 5], [second, 3], [thief, 5]]) await callAction(player, "mint", { type: "gold", quantity });
await giveUnits(second, thief, 3);
await giveUnits(first, thief, 5);
await giveUnits(thief, first, 5);
await giveUnits(thief, courier, 3);
const isKept = hasOption("--kept");
if (!isKept) await giveUnits(thief, accomplice, 5);
if (!IS_CONTROL) await giveUnits(courier, first, 3);
await cluster.waitForHistory(thief);
for (const account of ["second", "first"]) {
  const { sequence } = await cluster.waitForEntry(account, ({ action }) => action === "give");
  await cluster.callApi("return", { account, transfer: sequence, reason: "theft" });
}
const players = [first, second, thief, courier, accomplice];
for (const player of players) await callAction(player, "ping");
const unitCounts = players.map(({ privateState }) => privateState.inventory.reduce((sum, { quantity }) => sum + quantity, 0));
const keptCounts = IS_CONTROL ? [5, 3, 2, 3, 0] : [8, 3, 2, 0, 0];
expectEqual("the unit counts of first, second, thief, courier and accomplice", unitCounts, isKept ? keptCounts : [5, 3, 0, 0, 5]);
