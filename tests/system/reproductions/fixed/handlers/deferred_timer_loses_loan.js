// A timer that was deferred once, and borrows a distant player, never completes while its object has another frequent
// timer, although every shard runs again. --control omits the pause of 3 s that defers it.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, configureProcesses: async (cluster) => (proxies = await cluster.addProxies("node-0", 0)), script: `
nimbara.define_action("start_timers", function(player)
  nimbara.set_timer(player, "scan", 1)
  nimbara.set_timer(player, "tick", 1, {interval = 0.05})
end)
nimbara.on_timer("tick", function() end)
nimbara.on_timer("scan", function(player)
  nimbara.find_nearby(player, 5)
  nimbara.emit_event("report", nimbara.find_by_key("account:partner").balance, {character = player})
end)` });
const [client, partner] = await cluster.connectClients("worker", "partner");
await teleportPlayer(client, 900, 500);
await teleportPlayer(partner, 1800, 500);
proxies.setDelay(20);
let reportCount = 0;
client.onEvent("report", () => ++reportCount);
await sleep(1000);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await callAction(client, "start_timers");
await sleep(3000);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
expectEqual("whether the timer completes within 25 s of the pause's end", await pollCondition(() => reportCount > 0, 25_000), true);
