// The return of a bag is refused although it holds only what was stolen. The thief takes a stack out and puts it back;
// with --cash it adds and removes 1 cash. --control omits that step.
// Variants: --cash
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
local function define_step(name, run_step) nimbara.define_action(name, function(player) run_step(player, nimbara.find_item(player, "bag")) end) end
define_step("fill", function(_, bag) nimbara.mint_item(bag, "gold", 10) end)
define_step("unpack", function(player, bag) nimbara.transfer_item(bag.items[1], bag, player) end)
define_step("pack", function(player, bag) nimbara.transfer_item(nimbara.find_item(player, "gold"), player, bag) end)
define_step("add_cash", function(player, bag) nimbara.transfer_money(player, bag, 1) end)
define_step("remove_cash", function(player, bag) nimbara.transfer_money(bag, player, 1) end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "fill");
await requireOk(victim.actions.give(thief.self, bag));
const steps = hasOption("--cash") ? ["add_cash", "remove_cash"] : ["unpack", "pack"];
for (const step of IS_CONTROL ? [] : steps) await callAction(thief, step);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { status, body } = await confirmReturn(cluster, "victim", theft.sequence);
expectEqual(`the status of the return (${body.error})`, status, 200);
await cluster.waitForHistory(victim);
expectEqual("the victim's unit count", (await cluster.requireApi("object?object=victim")).contents.find(({ type }) => type === "gold")?.quantity, 10);
await callAction(thief, "ping");
expectEqual("the thief's cash and item count", [thief.privateState.balance, thief.privateState.inventory.length], [500, 0]);
