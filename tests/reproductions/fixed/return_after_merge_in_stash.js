// A script splits and merges a stack inside a stash. The roommate withdraws its own units, and the return takes those.
// --control omits the script's action.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100\n[placements.stash]\ntype = "container"\nposition_m = [52, 50]', script: `
nimbara.define_action("get_stack", function(player, holder) return (holder or player).items[1] end)
nimbara.define_action("split", function(_, stash) nimbara.split_stack(stash.items[1], 2) end)
nimbara.define_action("merge", function(_, stash) nimbara.merge_stacks(stash.items[2], stash.items[1]) end)` });
const [victim, thief, roommate] = await cluster.connectClients("victim", "thief", "roommate");
const stash = await findObject(thief, "container");
await callAction(roommate, "mint", { type: "gold", quantity: 2 });
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: 2 }), 2));
for (const player of [roommate, thief]) await requireOk(player.actions.store(stash, await callAction(player, "get_stack"), 2));
for (const step of IS_CONTROL ? [] : ["split", "merge"]) await callAction(roommate, step, stash.id);
await requireOk(roommate.actions.take(stash, await callAction(roommate, "get_stack", stash.id), 2));
await cluster.waitForHistory(thief);
const { depositors } = await cluster.waitForEntry("roommate", ({ action, name }) => action === "take" && name !== "transfer.create");
expectEqual("the list of depositors of the roommate's units", depositors.map(({ key }) => key), ["account:roommate"]);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
await cluster.requireApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
await callAction(roommate, "ping");
expectEqual("the list of the roommate's quantities", roommate.privateState.inventory.map(({ quantity }) => quantity), [2]);
