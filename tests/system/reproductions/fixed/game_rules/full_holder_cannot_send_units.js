// `remote_give` of a part of a stack first splits it inside the sender. A sender with 4,096 items, or 8 MiB, is therefore
// refused, although the gift adds nothing to it, and `give` of the same units works.
// --control leaves one item slot free.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: '[types.gem]\nkind = "item"\n[types.coin]\nkind = "item"\nmax_stack_size = 100',
  script: 'nimbara.define_action("mint_gems", function(player, count) for _ = 1, count do nimbara.mint_item(player, "gem") end end)' });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const coins = await callAction(ada, "mint", { type: "coin", quantity: 10 });
for (let count = IS_CONTROL ? 4094 : 4095; count > 0; count -= 500) await callAction(ada, "mint_gems", Math.min(count, 500));
await requireOk(ada.actions.give(bob.self.id, coins, 1));
expectEqual("the result of remote_give", (await ada.actions.remoteGive(bob.self.id, coins, 1)).code, "ok");
