// The receiver of a bag adds 5 units and 20 cash, and a thief steals the bag. The first transfer's return leaves those goods with
// the thief, and the second's is refused as "used up". --control returns the second transfer first.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("fill_bag", function(player, bag)
  nimbara.mint_item(bag, "gold", 5)
  nimbara.transfer_money(player, bag, 20)
end)` });
const [first, second, thief] = await cluster.connectClients("first", "second", "thief");
const bag = await callAction(first, "mint", { type: "bag" });
await requireOk(first.actions.give(second.self, bag));
await callAction(second, "fill_bag", bag);
await requireOk(second.actions.give(thief.self, bag));
await cluster.waitForHistory(thief);
const details = [];
for (const account of IS_CONTROL ? ["second", "first"] : ["first", "second"]) {
  const { sequence } = await cluster.waitForEntry(account, ({ action, source_root }) => action === "give" && source_root?.key === `account:${account}`);
  for (;;) {
    const { sources } = await cluster.requireApi(`trace?account=${account}&transfer=${sequence}`);
    const source = sources.find(({ from }) => from.account !== "first");
    if (!source) break;
    const { from, item, quantity, amount } = source;
    const { status, body } = await confirmReturn(cluster, account, sequence, { from: `id:${from.id}`, item: item && `id:${item.id}`, quantity, amount });
    expectEqual(`the status of the return (${body.error})`, status, 200);
    details.push(body.detail);
  }
}
await callAction(thief, "ping");
expectEqual(`the thief's balance and item count (${details.join("; ")})`, [thief.privateState.balance, thief.privateState.inventory.length], [500, 0]);
