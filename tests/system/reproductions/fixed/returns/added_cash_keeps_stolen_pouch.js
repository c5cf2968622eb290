// A stolen bag has a pouch with 130 rings, and the thief puts 1 cash into the pouch. The preview calls the pouch and its untouched
// rings "later additions". The return moves the empty bag, the transfer counts as returned, and the thief keeps the rings.
// --control has 100 rings, so the entry records them.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: ["bag", "pouch", "ring"].map((type) => `[types.${type}]\nkind = "item"\n`).join(""), script: `
local function find_pouch(player) return nimbara.find_item(nimbara.find_item(player, "bag"), "pouch") end
nimbara.define_action("create_bag", function(player, ring_count)
  local bag = nimbara.mint_item(player, "bag")
  local pouch = nimbara.mint_item(bag, "pouch")
  for _ = 1, ring_count do nimbara.mint_item(pouch, "ring") end
  return bag
end)
nimbara.define_action("store_cash", function(player) nimbara.transfer_money(player, find_pouch(player), 1) end)
nimbara.define_action("has_rings", function(player)
  local pouch = find_pouch(player)
  return pouch ~= nil and nimbara.find_item(pouch, "ring") ~= nil
end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
await requireOk(victim.actions.give(thief.self, await callAction(victim, "create_bag", IS_CONTROL ? 100 : 130)));
await callAction(thief, "store_cash");
await cluster.waitForHistory(thief);
const { sequence: transfer } = await cluster.waitForEntry("victim", ({ action }) => action === "give");
console.log((await cluster.requireApi(`trace?account=victim&transfer=${transfer}`)).warnings);
assert.equal((await confirmReturn(cluster, "victim", transfer)).status, 200);
expectEqual("whether the victim has its rings", await callAction(victim, "has_rings"), true);
