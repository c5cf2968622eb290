// A script records its own event "damage" for the history, about a car window with `health = 0` and its owner as `target`.
// on_incapacitation then runs for the healthy owner, and takes its cash. --control names the event "window_damage".
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ script: `
nimbara.define_action("break_window", function(player)
  nimbara.emit_event("${IS_CONTROL ? "window_damage" : "damage"}", {target = player, part = "window", health = 0})
end)
nimbara.on_incapacitation(function(target) nimbara.burn_money(target, target.balance) end)
nimbara.define_action("get_state", function(player) return {health = player.health, balance = player.balance} end)` });
const ada = await cluster.connectClient("ada");
await callAction(ada, "break_window");
await sleep(1000);
expectEqual("the state of the player", await callAction(ada, "get_state"), { balance: 500, health: 100 });
