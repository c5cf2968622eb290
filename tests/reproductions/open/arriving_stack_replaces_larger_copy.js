// A forced recovery of shard 1 loses the split of a stack of 100 units, and the sending of its last unit. The recipient then
// enters shard 1, where its copy with 1 unit replaces the sender's copy with 100. In --control the recipient stays in shard 0.
import { Cluster, IS_CONTROL, callAction, expectEqual, teleportPlayer, waitUntil } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.ore]\nkind = "item"\nmax_stack_size = 1000', script: `
nimbara.on_message("parcel", function() end)
nimbara.define_action("send_unit", function(player, recipient)
  local stack = player.items[1]
  nimbara.split_stack(stack, 99)
  nimbara.send_message(player, recipient, "parcel", {items = {stack}})
end)
nimbara.define_action("burn_unit", function(player) nimbara.burn_item(player.items[1], player) end)
nimbara.define_action("count_units", function(player) return player.items[1] and player.items[1].quantity or 0 end)` });
const [sender, recipient] = await cluster.connectClients("ada", "bob");
await teleportPlayer(sender, 1900, 50);
await callAction(sender, "mint", { type: "ore", quantity: 100 });
await forceRecovery(cluster, 1, false, async () => {
  await callAction(sender, "send_unit", recipient.self.id);
  await waitUntil("the unit has arrived", () => recipient.privateState.inventory.length === 1);
});
if (!IS_CONTROL) {
  await teleportPlayer(recipient, 1900, 50);
  await waitUntil("shard 0 has no player", async () => (await cluster.fetchStatus(0)).partitions.every(({ player_count }) => !player_count));
}
await callAction(recipient, "burn_unit"); // A later copy of the stack would block the sender's login.
const unitCount = await callAction(await cluster.connectClient("ada"), "count_units");
expectEqual("the number of the sender's 99 unsent units that remain", Math.min(unitCount, 99), 99);
