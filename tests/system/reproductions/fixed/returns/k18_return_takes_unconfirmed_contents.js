// A stolen bag has 129 rings, and its later holder stores a watch of its own in it. The preview does not name the watch, and the confirmed
// return moves it to the victim too. --control has 128 rings.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, RING_BAG_SCRIPT, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.ring]\nkind = "item"\n[types.watch]\nkind = "item"', script: `${RING_BAG_SCRIPT}
nimbara.define_action("store_watch", function(player)
  nimbara.transfer_item(nimbara.mint_item(player, "watch"), player, nimbara.find_item(player, "bag"))
end)
nimbara.define_action("has_watch", function(player) return nimbara.find_item(nimbara.find_item(player, "bag"), "watch") ~= nil end)` });
const [victim, thief, buyer] = await cluster.connectClients("victim", "thief", "buyer");
const bag = await callAction(victim, "create_bag", IS_CONTROL ? 128 : 129);
await requireOk(victim.actions.give(thief.self, bag));
await requireOk(thief.actions.give(buyer.self, bag));
await callAction(buyer, "store_watch");
await cluster.waitForHistory(buyer);
const { sequence: transfer } = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const preview = await cluster.requireApi(`trace?account=victim&transfer=${transfer}`);
if (!IS_CONTROL) assert.doesNotMatch(preview.sources[0].description, /watch/);
assert.equal((await confirmReturn(cluster, "victim", transfer)).status, 200);
expectEqual("whether the victim has the buyer's watch", await callAction(victim, "has_watch"), false);
