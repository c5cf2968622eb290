// An on_message handler looks up an unclaimed key, and then waits for a paused district. Meanwhile the key is claimed, and an
// action that has seen its owner sets a timer in the same object. That timer's find_by_key returns the message handler's old nil.
// In --control the message handler looks up another key.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.character.fields]\noutcome = { type = "text" }', script: `
nimbara.define_action("request_report", function(player) nimbara.send_message(player, player, "report") end)
nimbara.on_message("report", function()
  nimbara.find_by_key("${IS_CONTROL ? "plate:other" : "plate:ABC"}")
  nimbara.list_online_players()
end)
nimbara.define_action("register_car", function(player)
  nimbara.claim_key(nimbara.create_object("vehicle", {position = player}), "plate:ABC")
end)
nimbara.define_action("has_car", function() return nimbara.find_by_key("plate:ABC") ~= nil end)
nimbara.define_action("schedule_check", function(player) nimbara.set_timer(player, "check", 0) end)
nimbara.on_timer("check", function(player) player.fields.outcome = nimbara.find_by_key("plate:ABC") and "found" or "missing" end)
nimbara.define_action("get_outcome", function(player) return player.fields.outcome end)` });
const ada = await cluster.connectClient("ada");
cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await callAction(ada, "request_report");
await sleep(300);
await callAction(ada, "register_car");
await waitUntil("an action finds the car by its key", () => callAction(ada, "has_car"));
await callAction(ada, "schedule_check");
await sleep(200);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
expectEqual("the timer's lookup", await waitUntil("the timer has run", () => callAction(ada, "get_outcome")), "found");
