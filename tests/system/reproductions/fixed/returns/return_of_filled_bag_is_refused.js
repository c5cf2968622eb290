// The return of a bag is refused once its holder has put an item into it. --control omits that item.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.ring]\nkind = "item"',
  script: 'nimbara.define_action("fill_bag", function(player) nimbara.mint_item(nimbara.find_item(player, "bag"), "ring", 1) end)' });
const [victim, thief] = await cluster.connectClients("victim", "thief");
await requireOk(victim.actions.give(thief.self.id, await callAction(victim, "mint", { type: "bag" })));
if (!IS_CONTROL) await callAction(thief, "fill_bag");
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
expectEqual("the status of the return", (await confirmReturn(cluster, "victim", theft.sequence)).status, 200);
