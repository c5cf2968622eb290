// A thief who gives back a borrowed bag must not thereby repay a theft of units like those in it. --control omits the loan.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100',
  script: 'nimbara.define_action("fill", function(_, bag) nimbara.mint_item(bag, "gold", 10) end)' });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "fill", bag);
if (!IS_CONTROL) await requireOk(victim.actions.give(thief.self, bag));
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: 5 }), 5));
if (!IS_CONTROL) await requireOk(thief.actions.give(victim.self, bag));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action, item_name }) => action === "give" && item_name === "gold");
expectEqual("the trace's repaid_count", (await cluster.requireApi(`trace?account=victim&transfer=${theft.sequence}`)).repaid_count, 0);
await cluster.requireApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
await cluster.waitForHistory(victim);
const { contents } = await cluster.requireApi("object?object=victim");
expectEqual("the victim's unit count", contents.filter(({ type }) => type === "gold").reduce((sum, { quantity }) => sum + quantity, 0), 15);
