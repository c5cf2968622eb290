// A thief with 4,096 stacks blocks the return of units that have merged into one of them. --control has 4,095.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100\n[types.pebble]\nkind = "item"',
  script: 'nimbara.define_action("collect", function(player, count) for _ = 1, count do nimbara.mint_item(player, "pebble", 1) end end)' });
const [victim, thief] = await cluster.connectClients("victim", "thief");
await callAction(thief, "mint", { type: "gold" });
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: 50 }), 50));
for (let remainingCount = IS_CONTROL ? 4094 : 4095; remainingCount > 0; remainingCount -= 50) await callAction(thief, "collect", Math.min(50, remainingCount));
await cluster.waitForHistory(victim);
const theft = await cluster.waitForEntry("victim", ({ name }) => name === "transfer.units");
expectEqual("the status of the return", (await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" })).status, 200);
