// A thief robs two victims in turn, and repays each with the other's units. After all returns, one unit of the first victim is
// unpaid and has no source. --control omits the repayments.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.pouch]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("pass", function(player, count, target) nimbara.transfer_item(nimbara.find_item(player, "gold"), player, target, count) end)
nimbara.define_action("repay", function(player, count, target)
  local pouch = nimbara.mint_item(player, "pouch")
  nimbara.transfer_item(nimbara.find_item(player, "gold"), player, pouch, count)
  nimbara.transfer_item(pouch, player, target)
end)` });
const [first, second, thief, accomplice] = await cluster.connectClients("first", "second", "thief", "accomplice");
for (const [player, quantity] of [[first, 100], [second, 100], [thief, 5]]) await callAction(player, "mint", { type: "gold", quantity });
const transfers = [[second, thief, 4], [thief, accomplice, 6], [first, thief, 3], [second, thief, 3], [thief, accomplice, 5], [thief, second, 2],
  [first, thief, 4], [second, thief, 3], [thief, accomplice, 4], [thief, second, 3], [second, thief, 1], [first, thief, 2], [first, thief, 1],
  [first, thief, 2], [thief, first, 4]];
for (const [giver, receiver, count] of transfers) {
  const isRepayment = receiver === first || receiver === second;
  if (!isRepayment || !IS_CONTROL) await callAction(giver, isRepayment ? "repay" : "pass", count, receiver.self);
}
await cluster.waitForHistory(thief);
const thefts = (await cluster.requireApi("history?object=thief")).entries
  .filter(({ name, source_root }) => name === "transfer.units" && source_root.key !== "account:thief").sort((left, right) => left.sequence - right.sequence);
for (const { sequence, source_root } of [...[2, 1, 3, 4, 6, 5].map((index) => thefts[index]), ...thefts, ...thefts]) {
  const account = source_root.key.replace("account:", "");
  for (const { item } of (await cluster.requireApi(`trace?account=${account}&transfer=${sequence}`)).sources) {
    await cluster.requireApi("return", { account, transfer: sequence, item: `id:${item.id}`, reason: "theft" });
  }
}
const { contents } = await cluster.requireApi("object?object=first");
expectEqual("the first victim's unit count", contents.filter(({ type }) => type === "gold").reduce((sum, { quantity }) => sum + quantity, 0), 100);
