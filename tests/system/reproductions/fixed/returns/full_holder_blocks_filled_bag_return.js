// A thief with 4,096 items adds one to a stolen bag. That item needs a slot before the bag frees one, so the return is refused.
// --control leaves one slot free.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.pebble]\nkind = "item"',
  script: 'nimbara.define_action("add_pebbles", function(_, values) for _ = 1, values.count do nimbara.mint_item(values.holder, "pebble") end end)' });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const bag = await callAction(victim, "mint", { type: "bag" });
await requireOk(victim.actions.give(thief.self, bag));
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
await callAction(thief, "add_pebbles", { holder: bag, count: 1 });
for (let count = IS_CONTROL ? 4094 : 4095; count > 0; count -= 50) await callAction(thief, "add_pebbles", { holder: thief.self.id, count: Math.min(count, 50) });
await cluster.waitForHistory(thief);
const { status, body } = await confirmReturn(cluster, "victim", theft.sequence);
expectEqual(`the status of the return (${body.error ?? body.result})`, status, 200);
