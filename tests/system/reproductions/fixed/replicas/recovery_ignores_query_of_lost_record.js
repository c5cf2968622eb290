// A player in district 1 pays a fine, which creates a receipt. A handler in district 0 finds the receipt with query_index, and pays a reward.
// A forced recovery of shard 1 loses the payment and its receipt. No gap is reported, so the reward exists without its cause.
// In --control the handler also reads the receipt's object, and the recovery reports the gap.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, teleportPlayer } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.receipt]
kind = "prop"
fields.amount = { type = "integer" }
indexes.by_amount = { fields = ["amount"] }`, script: `
nimbara.define_action("pay_fine", function(player)
  nimbara.burn_money(player, 100)
  nimbara.create_object("receipt", {position = player, fields = {amount = 100}})
end)
nimbara.define_action("collect_fines", function(player)
  for _, entry in ipairs(nimbara.query_index("receipt", "by_amount")) do nimbara.mint_money(player, ${IS_CONTROL ? "entry.object" : "entry"}.fields.amount) end
end)
nimbara.define_action("get_balance", function(player) return player.balance end)` });
const [officer, driver] = await cluster.connectClients("officer", "driver");
await teleportPlayer(driver, 1800, 1800);
await forceRecovery(cluster, 1, false, async () => {
  await callAction(driver, "pay_fine");
  await callAction(officer, "collect_fines");
});
const hasGap = await pollCondition(async () => (await cluster.fetchStatus(1)).recovery_fence?.gaps?.length > 0, 3000);
const listBalances = async () => [await callAction(officer, "get_balance"), await callAction(await cluster.connectClient("driver"), "get_balance")];
const excessCash = hasGap ? 0 : (await listBalances()).reduce((sum, balance) => sum + balance, -1000);
expectEqual("the excess cash of a city that serves without a gap", excessCash, 0);
