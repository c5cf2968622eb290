// One timer adds a player to a closed channel, and a later one removes it. With two districts the first now waits for a barrier. The
// second overtakes it and changes nothing, so the player stays a member and reads the channel. --control has one district.
import { Cluster, IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: IS_CONTROL ? 1 : 2, tables: "[channels.police]", script: `
nimbara.define_action("start_visit", function(player)
  nimbara.set_timer(player, "admit", 0.5)
  nimbara.set_timer(player, "dismiss", 0.501)
end)
nimbara.on_timer("admit", function(player)
  nimbara.set_channel_membership(player, "police", true)
  nimbara.mint_money(player, 1)
end)
nimbara.on_timer("dismiss", function(player)
  nimbara.set_channel_membership(player, "police", false)
  nimbara.mint_money(player, 1)
end)` });
const visitor = await cluster.connectClient("visitor");
await callAction(visitor, "start_visit");
await waitUntil("both timers have fired", () => visitor.privateState.balance === 502);
expectEqual("the visitor's channels", visitor.privateState.channels, []);
