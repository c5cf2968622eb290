// Two thieves take 5 units each, the second from the victim's stash. The second repays 5 with units that it got from the first.
// They count for both thefts, so both returns are refused. With --control the second gets its units from the victim directly.
// With --stash the repayment goes through the stash too.
// Variants: --stash
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, hasOption, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100\n[placements.stash]\ntype = "container"\nposition_m = [52, 50]',
  script: 'nimbara.define_action("get_stack", function(player, holder) return (holder or player).items[1] end)' });
const [victim, first, second] = await cluster.connectClients("victim", "first", "second");
const stash = await findObject(second, "container");
const passUnits = async (player, action, target) => requireOk(player.actions[action](target, await callAction(player, "get_stack"), 5));
for (const [player, quantity] of [[victim, 10], [first, 5]]) await callAction(player, "mint", { type: "gold", quantity });
await passUnits(victim, "give", first.self);
await passUnits(first, "give", second.self);
await (IS_CONTROL ? passUnits(victim, "give", second.self) : passUnits(victim, "store", stash));
if (!IS_CONTROL) await requireOk(second.actions.take(stash, await callAction(second, "get_stack", stash.id), 5));
if (hasOption("--stash")) {
  await passUnits(second, "store", stash);
  await requireOk(victim.actions.take(stash, await callAction(victim, "get_stack", stash.id), 5));
} else {
  await passUnits(second, "give", victim.self);
}
await cluster.waitForHistory(victim);
for (const thief of ["first", "second"]) {
  const { sequence } = await cluster.waitForEntry("victim", ({ name, destination_root }) => /units|move/.test(name) && destination_root.key === `account:${thief}`);
  console.log(thief, (await cluster.callApi("return", { account: "victim", transfer: sequence, reason: "theft" })).body.error);
}
await callAction(victim, "ping");
expectEqual("the victim's unit count", victim.privateState.inventory.reduce((sum, { quantity }) => sum + quantity, 0), 10);
