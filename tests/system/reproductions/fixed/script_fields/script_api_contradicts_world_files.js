// Scripts reject the instance name "city", which the world files use. With --npc, `transfer_item` gives an item to an
// NPC, which holds nothing. With --key, `find_by_key` returns an object that the handler has deleted.
// --control uses instance 0, `mint_item`, or a later handler.
// Variants: --npc --key
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, hasOption } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.coin]\nkind = "item"\n[placements.fund]\ntype = "account"\nunique_key = "fund"', script: `
nimbara.define_action("give_to_npc", function(player)
  local npc = nimbara.create_object("npc_pedestrian", {position = player})
  ${IS_CONTROL ? 'nimbara.mint_item(npc, "coin")' : 'nimbara.transfer_item(nimbara.mint_item(player, "coin"), player, npc)'}
end)
nimbara.define_action("has_fund", function(_, deletes_fund)
  if deletes_fund then nimbara.delete_object(nimbara.find_by_key("fund")) end
  return nimbara.find_by_key("fund") ~= nil
end)` });
const client = await cluster.connectClient("ada");
if (hasOption("--npc")) {
  expectEqual("the result of giving an NPC an item", await awaitResultCode(client.actions.call("give_to_npc")), "wrong_kind");
} else if (hasOption("--key")) {
  if (IS_CONTROL) await callAction(client, "has_fund", true);
  expectEqual("whether find_by_key finds a deleted object", await callAction(client, "has_fund", !IS_CONTROL), false);
} else {
  expectEqual("the result of a teleport", await awaitResultCode(client.actions.call("travel", { x: 9, y: 9, instance: IS_CONTROL ? 0 : "city" })), "ok");
}
