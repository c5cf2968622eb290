// The return of a bag is refused although it holds only what was stolen. The thief splits a stack in it; with --merged
// it moves both parts into a pouch in the bag, where they merge. --control omits that step.
// Variants: --merged
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.pouch]\nkind = "item"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
local function define_step(name, run_step) nimbara.define_action(name, function(player) run_step(player, nimbara.find_item(player, "bag")) end) end
define_step("fill", function(_, bag) nimbara.mint_item(bag, "gold", 10) nimbara.mint_item(bag, "pouch") end)
define_step("split", function(_, bag) nimbara.split_stack(nimbara.find_item(bag, "gold"), 5) end)
define_step("move", function(_, bag) nimbara.transfer_item(nimbara.find_item(bag, "gold"), bag, nimbara.find_item(bag, "pouch")) end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "fill");
await requireOk(victim.actions.give(thief.self, bag));
const steps = hasOption("--merged") ? ["split", "move", "move"] : ["split"];
for (const step of IS_CONTROL ? [] : steps) await callAction(thief, step);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { status, body } = await confirmReturn(cluster, "victim", theft.sequence);
expectEqual(`the status of the return (${body.error})`, status, 200);
