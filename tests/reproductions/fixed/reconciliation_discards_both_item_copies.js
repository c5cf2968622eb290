// A forced recovery of shard 1 loses a player's departure, and a timer changes an item of the stale copy before shard 0
// answers. The reconciliation discards the item in shard 1 with the stale root, and in shard 0 as the older copy.
// --control omits the timer.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.phone]\nkind = "item"\n[types.phone.fields]\nage = { type = "integer" }', script: `
nimbara.define_action("start_timer", function(player) nimbara.set_timer(player, "age_items", 1, {interval = 1}) end)
nimbara.on_timer("age_items", function(player)
  for _, item in ipairs(player.items) do item.fields.age = item.fields.age + 1 end
end)
nimbara.define_action("count_items", function(player) return #player.items end)` });
const client = await cluster.connectClient("ada");
await callAction(client, "mint", { type: "phone", quantity: 1 });
if (!IS_CONTROL) await callAction(client, "start_timer");
await teleportPlayer(client, 1900, 50);
await forceRecovery(cluster, 1, false, async () => {
  await teleportPlayer(client, 100, 50);
  await sleep(1000);
  cluster.sendSignal(cluster.listReplicaNames(0), "SIGSTOP");
  setTimeout(() => cluster.sendSignal(cluster.listReplicaNames(0), "SIGCONT"), 20_000); // forceRecovery needs every leader.
});
expectEqual("the player's item count", await callAction(await cluster.connectClient("ada"), "count_items"), 1);
