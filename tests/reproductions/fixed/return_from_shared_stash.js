// A return from a shared stash is charged to the oldest depositor instead of the thief. With --withdrawal the
// roommate deposits later and takes its own units out, and the return takes those. In --control the thief stores nothing.
// Variants: --withdrawal
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, hasOption, requireOk } from "../harness/index.js";

const hasWithdrawal = hasOption("--withdrawal");
const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100\n[placements.stash]\ntype = "container"\nposition_m = [52, 50]',
  script: 'nimbara.define_action("get_stack", function(player, holder) return (holder or player).items[1] end)' });
const [victim, thief, roommate] = await cluster.connectClients("victim", "thief", "roommate");
const stash = await findObject(thief, "container");
const storeUnits = async (player) => requireOk(player.actions.store(stash, await callAction(player, "get_stack"), 2));
const takeOwnUnits = async () => requireOk(roommate.actions.take(stash, await callAction(roommate, "get_stack", stash.id), 2));
await callAction(roommate, "mint", { type: "gold", quantity: 2 });
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: 2 }), 2));
if (!hasWithdrawal) await storeUnits(roommate);
if (!IS_CONTROL) await storeUnits(thief);
if (hasWithdrawal) await storeUnits(roommate).then(takeOwnUnits);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
await cluster.requireApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
await (hasWithdrawal ? callAction(roommate, "ping") : takeOwnUnits());
expectEqual("the list of the roommate's quantities", roommate.privateState.inventory.map(({ quantity }) => quantity), [2]);
const { depositors } = await cluster.waitForEntry("roommate", ({ action, name }) => action === "take" && name !== "transfer.create");
expectEqual("the list of depositors of the roommate's units", depositors.map(({ key }) => key), ["account:roommate"]);
