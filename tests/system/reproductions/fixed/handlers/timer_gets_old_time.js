// An on_message handler reads the time, and then waits 1.2 s for a paused district. A timer of the same object runs next, and gets that old
// time: a wall timer that it sets with a delay of 2 s fires about 1.2 s early. With --ban, a ban of 2 s ends that early.
// In --control the message handler does not read the time.
// Variants: --ban
import { Cluster, IS_CONTROL, callAction, expectAtMost, expectEqual, hasOption, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("request_report", function(player) nimbara.send_message(player, player, "report") end)
nimbara.on_message("report", function()
  ${IS_CONTROL ? "" : "nimbara.get_time()"}
  nimbara.list_online_players()
end)
nimbara.define_action("schedule_arrest", function(player) nimbara.set_timer(player, "arrest", 0) end)
nimbara.on_timer("arrest", function(player)
  ${hasOption("--ban") ? 'nimbara.ban_user(nimbara.find_by_key("account:bob"), "spam", 2)' : 'nimbara.set_timer(player, "release", 2, {clock = "wall"})'}
  nimbara.emit_event("arrested", nil, {character = player})
end)
nimbara.on_timer("release", function(player) nimbara.emit_event("released", nil, {character = player}) end)
nimbara.define_action("find_bob", function() return nimbara.find_by_key("account:bob") end)` });
const [ada] = await cluster.connectClients("ada", "bob");
await callAction(ada, "find_bob");
const awaitEventTime = (name) => new Promise((resolve) => ada.onEvent(name, () => resolve(performance.now())));
const [arrestTime, releaseTime] = ["arrested", "released"].map(awaitEventTime);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await callAction(ada, "request_report");
await sleep(1000);
await callAction(ada, "schedule_arrest");
await sleep(200);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
if (hasOption("--ban")) {
  await arrestTime;
  await sleep(1100);
  expectEqual("the result of a login 1.1 s into a ban of 2 s", await cluster.startClient("bob").ready.then(() => "ok", (error) => error.reason), "banned");
} else {
  expectAtMost("the milliseconds by which the timer of 2 s fires early", 2000 - ((await releaseTime) - (await arrestTime)), 300);
}
