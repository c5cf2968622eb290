// A return pays again what the thief put back into the stash. --control repays directly.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100\n[placements.stash]\ntype = "container"\nposition_m = [52, 50]', script: `
nimbara.define_action("get_stack", function(player, holder) return (holder or player).items[1] end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const stash = await findObject(thief, "container");
const passUnits = async (player, action, target) => requireOk(player.actions[action](target, await callAction(player, "get_stack"), 5));
const takeUnits = async (player) => requireOk(player.actions.take(stash, await callAction(player, "get_stack", stash.id), 5));
for (const player of [victim, thief]) await callAction(player, "mint", { type: "gold", quantity: 5 });
await passUnits(victim, "store", stash);
await takeUnits(thief);
if (IS_CONTROL) await passUnits(thief, "give", victim.self);
else await passUnits(thief, "store", stash).then(() => takeUnits(victim));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "take");
await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
await cluster.waitForHistory(victim);
const { contents } = await cluster.requireApi("object?object=victim");
expectEqual("the victim's unit count", contents.filter(({ type }) => type === "gold").reduce((sum, { quantity }) => sum + quantity, 0), 5);
