// A thief gets a ring from a victim, whom staff then erase. A return of that transfer to a third player, who lost nothing, is no longer
// refused, and moves the ring to that player. --control omits the erasure.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.ring]\nkind = "item"' });
const [victim, thief, stranger] = await cluster.connectClients("victim", "thief", "stranger");
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "ring" })));
const { sequence: transfer } = await cluster.waitForEntry("thief", ({ action }) => action === "give");
if (!IS_CONTROL) await requireCommand("staff", "erase", "victim", cluster.directory);
const preview = await cluster.callApi(`trace?account=stranger&transfer=${transfer}`);
if (preview.status === 200) await confirmReturn(cluster, "stranger", transfer);
await cluster.waitForHistory(stranger);
expectEqual("the item count of the player who lost nothing", stranger.privateState.inventory.length, 0);
