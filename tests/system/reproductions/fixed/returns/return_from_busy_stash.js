// A trace replays all 104,000 entries that a stash's stack had before the theft, so the return is refused. With --stall no
// withdrawal follows the theft: the history's writer replays them, and records nothing meanwhile. --control has 2,000 entries.
// Variants: --stall
// Needs an idle machine.
import { Cluster, IS_CONTROL, callAction, expectAtMost, expectEqual, findObject, hasOption, requireOk, sleep } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.gold]\nkind = "item"\nmax_stack_size = 1000000\n[placements.stash]\ntype = "container"\nposition_m = [52, 50]', script: `
nimbara.define_action("get_stack", function(player, holder) return (holder or player).items[1] end)
nimbara.define_action("use_stash", function(player, stash)
  for _ = 1, 50 do nimbara.transfer_item(nimbara.transfer_item(player.items[1], player, stash, 3), stash, player, 1) end
end)` });
const [victim, thief, roommate] = await cluster.connectClients("victim", "thief", "roommate");
const stash = await findObject(thief, "container");
await callAction(roommate, "mint", { type: "gold", quantity: 900_000 });
for (let index = 0; index < (IS_CONTROL ? 1 : 52); ++index) await Promise.all(Array.from({ length: 20 }, () => callAction(roommate, "use_stash", stash.id)));
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: 2 }), 2));
await requireOk(thief.actions.store(stash, await callAction(thief, "get_stack"), 2));
if (!hasOption("--stall")) await requireOk(roommate.actions.take(stash, await callAction(roommate, "get_stack", stash.id), 1));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const response = confirmReturn(cluster, "victim", theft.sequence);
await sleep(300);
const startTime = performance.now();
await cluster.waitForHistory(victim);
const delayMs = Math.round(performance.now() - startTime);
const { status, body } = await response;
if (hasOption("--stall")) expectAtMost("the history's delay of a chat message in ms", delayMs, 3000);
expectEqual(`the status of the return (${body.error})`, status, 200);
