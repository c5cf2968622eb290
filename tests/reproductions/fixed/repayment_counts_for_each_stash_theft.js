// A thief takes 5 units from a stash four times and repays 5. The repayment counts for every theft, so no return is accepted.
// --control omits the repayment.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100\n[placements.stash]\ntype = "container"\nposition_m = [52, 50]',
  script: 'nimbara.define_action("get_stack", function(player, holder) return (holder or player).items[1] end)' });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const stash = await findObject(thief, "container");
await requireOk(victim.actions.store(stash, await callAction(victim, "mint", { type: "gold", quantity: 20 }), 20));
for (let index = 0; index < 4; ++index) await requireOk(thief.actions.take(stash, await callAction(thief, "get_stack", stash.id), 5));
if (!IS_CONTROL) await requireOk(thief.actions.give(victim.self, await callAction(thief, "get_stack"), 5));
await cluster.waitForHistory(thief);
const { entries } = await cluster.requireApi("history?object=victim");
for (const { sequence } of entries.filter(({ action }) => action === "take")) {
  const { status, body } = await cluster.callApi("return", { account: "victim", transfer: sequence, reason: "theft" });
  console.log(status, body.error ?? body.detail);
}
await callAction(victim, "ping");
expectEqual("the victim's unit count", victim.privateState.inventory.reduce((sum, { quantity }) => sum + quantity, 0), 20);
