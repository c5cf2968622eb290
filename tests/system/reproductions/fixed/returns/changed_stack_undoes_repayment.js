// A thief repays with 5 equal units of its own. A script later changes a field of the victim's stack, so the return pays again.
// With --thief it changes the thief's stack. --control omits the change.
// Variants: --thief
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100\nfields.label = { type = "text" }',
  script: 'nimbara.define_action("set_label", function(player) player.items[1].fields.label = "mine" end)' });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const stack = await callAction(thief, "mint", { type: "gold", quantity: 5 });
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: 5 }), 5));
await requireOk(thief.actions.give(victim.self, stack, 5));
if (!IS_CONTROL) await callAction(hasOption("--thief") ? thief : victim, "set_label");
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
await callAction(victim, "ping");
expectEqual("the victim's unit count", victim.privateState.inventory.reduce((sum, { quantity }) => sum + quantity, 0), 5);
