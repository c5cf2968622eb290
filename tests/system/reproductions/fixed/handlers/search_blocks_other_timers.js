// A timer calls find_nearby with a radius of 5 m, 260 m from a paused district. The character's other timers stop
// for the whole outage. --control omits the pause.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("start_timers", function(player) nimbara.set_timer(player, "scan", 1) nimbara.set_timer(player, "pay", 1) end)
nimbara.on_timer("scan", function(player) nimbara.find_nearby(player, 5) nimbara.set_timer(player, "scan", 1) end)
nimbara.on_timer("pay", function(player) nimbara.emit_event("payment", 1, {character = player}) nimbara.set_timer(player, "pay", 1) end)` });
const client = await cluster.connectClient("worker");
await teleportPlayer(client, 740, 500);
await callAction(client, "start_timers");
await sleep(3000);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(4000);
let paymentCount = 0;
client.onEvent("payment", () => ++paymentCount);
expectEqual("whether the timer without a search fires within 30 s", await pollCondition(() => paymentCount > 0, 30_000), true);
