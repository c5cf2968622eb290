// The return of an unchanged bag of 3,100 stacks is refused, because their list exceeds 15,000 bytes. --control has 50 stacks.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const STACK_COUNT = IS_CONTROL ? 50 : 3100;
const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100000', script: `
nimbara.define_action("add_stacks", function(_, bag) for _ = 1, 50 do nimbara.mint_item(bag, "gold", 100000) end end)
nimbara.define_action("count_stacks", function(player) return #player.items[1].items end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const bag = await callAction(victim, "mint", { type: "bag" });
for (let count = 0; count < STACK_COUNT; count += 50) await callAction(victim, "add_stacks", bag);
await requireOk(victim.actions.give(thief.self, bag));
const theft = await cluster.waitForEntry("thief", ({ action }) => action === "give");
const { status, body } = await confirmReturn(cluster, "victim", theft.sequence);
expectEqual(`the status of the return (${body.error})`, status, 200);
expectEqual("the stack count of the victim's bag", await callAction(victim, "count_stacks"), STACK_COUNT);
