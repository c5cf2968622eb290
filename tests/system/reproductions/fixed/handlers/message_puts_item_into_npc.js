// send_message delivers an item to a pedestrian, which holds no items by docs/reference/game.md, and which transfer_item refuses with
// WRONG_KIND. The item does not return to its sender. With --door the target is a door. In --control the target refuses the message.
// Variants: --door
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.ring]\nkind = "item"', script: `
${IS_CONTROL ? 'nimbara.on_message("gift", function() nimbara.refuse() end)' : ""}
nimbara.define_action("create_target", function(player, kind) return nimbara.create_object(kind, {position = player}) end)
nimbara.define_action("send_ring", function(player, target) nimbara.send_message(player, target, "gift", {items = {nimbara.mint_item(player, "ring")}}) end)
nimbara.define_action("count_items", function(player, target) return {sender = #player.items, target = #target.items} end)` });
const ada = await cluster.connectClient("ada");
const target = await callAction(ada, "create_target", hasOption("--door") ? "door" : "npc_pedestrian");
await callAction(ada, "send_ring", target);
await sleep(1000);
expectEqual("the item counts", await callAction(ada, "count_items", target), { sender: 1, target: 0 });
