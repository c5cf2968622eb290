// A stopped district has an online player and a prop on its way to the other district. Each query whose answer depends on
// them waits, and has the complete answer once the district is back.
import { Cluster, awaitResultCode, callAction, expectEqual, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("count", function() return #nimbara.list_online_players() end)
nimbara.define_action("notify", function(player) return nimbara.send_channel_message(player, "*", "notice") end)
nimbara.on_message("notice", function() end)
nimbara.define_action("search", function(player) return #nimbara.find_nearby(player, 20, {kind = "prop"}) end)
nimbara.define_action("create", function(player) return nimbara.create_object("prop", {position = player.position}) end)
nimbara.define_action("send", function(_, prop) nimbara.teleport(prop, {x = 55, y = 50}) end)` });
const [counter, notifier, searcher, resident] = await cluster.connectClients("counter", "notifier", "searcher", "resident");
await teleportPlayer(resident, 1800, 1000);
const prop = await callAction(resident, "create");
const firstShardNames = cluster.listReplicaNames(0);
await cluster.stopProcesses(firstShardNames);
await callAction(resident, "send", prop);
await cluster.stopProcesses(cluster.listReplicaNames(1));
cluster.startProcesses(firstShardNames);
await callAction(counter, "ping");

const results = [counter.actions.call("count"), notifier.actions.call("notify"), searcher.actions.call("search")];
expectEqual("the results during the outage", await Promise.all(results.map((result) => awaitResultCode(result, 3000))), Array(3).fill("no_result"));
cluster.startProcesses(cluster.listReplicaNames(1));
expectEqual("the answers after the outage", (await Promise.all(results)).map(({ detail }) => detail), [4, 4, 1]);
