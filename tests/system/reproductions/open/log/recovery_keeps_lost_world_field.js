// A forced recovery of shard 1 loses a handler's transaction, but shard 0 has saved its world field. The fence reports no
// gap, and shard 0 sends the field back, so half of the handler is saved: the field names a winner who has no prize.
// --control keeps the leader's disk, so the recovery loses no record.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[world_fields]\nis_prize_paid = { type = "boolean" }', script: `
nimbara.define_action("claim_prize", function(player)
  nimbara.mint_money(player, 1000)
  nimbara.set_world_field("is_prize_paid", true)
end)
nimbara.define_action("get_state", function(player)
  return {is_prize_paid = nimbara.get_world_field("is_prize_paid"), has_prize = player.balance > 500}
end)` });
const winner = await cluster.connectClient("winner");
await teleportPlayer(winner, 1900, 1900);
await sleep(1000);
await forceRecovery(cluster, 1, IS_CONTROL, () => callAction(winner, "claim_prize"));

const fence = (await cluster.fetchStatus(1)).recovery_fence;
console.log(`the fence of shard 1 is ${JSON.stringify(fence)}`);
if (fence?.gaps?.length > 0) {
  expectEqual("whether a lossless recovery reports a gap", IS_CONTROL, false);
} else {
  const state = await callAction(await cluster.connectClient("winner"), "get_state");
  expectEqual(`has_prize beside is_prize_paid = ${state.is_prize_paid}, which one handler has assigned,`, state.has_prize, state.is_prize_paid);
}
