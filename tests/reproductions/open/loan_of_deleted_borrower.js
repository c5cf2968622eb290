// While shard 0 is down, a placed crate in district 3 pays a player in district 2 and deletes itself. The
// loan returns by way of shard 0, so the player stays locked. --control keeps the crate.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, teleportPlayer } from "../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4,
  tables: '[placements.crate]\ntype = "container"\nposition_m = [1800, 1800]\nbalance = 100\nunique_key = "crate"', script: `
nimbara.define_action("order_payout", function(player) nimbara.set_timer(nimbara.find_by_key("crate"), "pay_out", 6, {arguments = player}) end)
nimbara.on_timer("pay_out", function(crate, player)
  nimbara.transfer_money(crate, player, crate.balance)
  if ${!IS_CONTROL} then nimbara.delete_object(crate) end
end)` });
const player = await cluster.connectClient("ada");
await teleportPlayer(player, 1800, 200);
await callAction(player, "order_payout");
await sleep(2000);
await cluster.stopProcesses(cluster.listReplicaNames(0));
await sleep(8000);
expectEqual("the result of the player's next action", await awaitResultCode(player.actions.call("ping"), 25_000), "ok");
