// An object's timers and messages wait while on_message searches near a paused district. With --zone the search is in
// on_zone_enter. --control omits the pause.
// Variants: --zone
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: "[zones.depot]\narea_m = [730, 520, 750, 540]", script: `
local function search_area(player) nimbara.find_nearby(player, 5) nimbara.emit_event("done", "search", {character = player}) end
nimbara.on_message("search", search_area)
nimbara.on_zone_enter("depot", search_area)
nimbara.on_timer("send", function(player) nimbara.send_message(player, player, "report") end)
nimbara.on_message("report", function(player) nimbara.emit_event("done", "report", {character = player}) end)
nimbara.define_action("start_handlers", function(player)
  ${hasOption("--zone") ? "nimbara.teleport(player, {x = 740, y = 530})" : 'nimbara.send_message(player, player, "search")'}
  nimbara.set_timer(player, "send", 2)
end)` });
const client = await cluster.connectClient("worker");
await teleportPlayer(client, 740, 500);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(1000);
const names = [];
client.onEvent("done", (name) => names.push(name));
await callAction(client, "start_handlers");
expectEqual("whether the timer and its message complete", await pollCondition(() => names.includes("report"), 30_000), true);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
await pollCondition(() => names.includes("search"), 60_000);
expectEqual("the completed handlers", names.toSorted(), ["report", "search"]);
