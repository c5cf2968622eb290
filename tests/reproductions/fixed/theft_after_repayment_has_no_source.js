// A thief robs two victims, repays the second once, passes 10 units to an accomplice, and robs the second again. After the first
// victim's return, the unpaid last theft has no source for 8 units that the accomplice holds. --control omits the repayment.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100',
  script: 'nimbara.define_action("pass_gold", function(player, count, target) nimbara.transfer_item(player.items[1], player, target, count) end)' });
const [first, second, thief, accomplice] = await cluster.connectClients("first", "second", "thief", "accomplice");
for (const [player, quantity] of [[first, 100], [second, 100], [thief, 1]]) await callAction(player, "mint", { type: "gold", quantity });
for (const [giver, receiver] of [[first, thief], [second, thief], [thief, second], [thief, accomplice], [second, thief]]) {
  if (receiver !== second || !IS_CONTROL) await callAction(giver, "pass_gold", 10, receiver.self);
}
await cluster.waitForHistory(thief);
const thefts = (await cluster.requireApi("history?object=thief")).entries
  .filter(({ name, source_root }) => name === "transfer.units" && source_root.key !== "account:thief").sort((left, right) => left.sequence - right.sequence);
for (const { sequence, source_root } of [...thefts, ...thefts]) {
  const account = source_root.key.replace("account:", "");
  for (const { item } of (await cluster.requireApi(`trace?account=${account}&transfer=${sequence}`)).sources) {
    await cluster.requireApi("return", { account, transfer: sequence, item: `id:${item.id}`, reason: "theft" });
  }
}
await callAction(second, "ping");
expectEqual("the second victim's unit count", second.privateState.inventory.reduce((sum, { quantity }) => sum + quantity, 0), 100);
