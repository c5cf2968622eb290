// A forced recovery of shard 1 loses the sending of a stack. The recipient adds 99 units to that stack, and a timer changes
// the sender's copy before shard 0 answers. Shard 0 then discards the whole stack. --control omits the timer.
import { Cluster, IS_CONTROL, callAction, expectEqual, teleportPlayer, waitUntil } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.ore]\nkind = "item"\nmax_stack_size = 1000', script: `
nimbara.on_message("parcel", function() end)
local function add_ore(player, quantity)
  local stack, minted = player.items[1], nimbara.mint_item(player, "ore", quantity)
  if stack and stack ~= minted then nimbara.merge_stacks(minted, stack) end
end
nimbara.define_action("add_ore", add_ore)
nimbara.define_action("count_units", function(_, target) return target.items[1] and target.items[1].quantity or 0 end)
nimbara.on_timer("mint_ore", function(player) add_ore(player, 1) end)
nimbara.define_action("start_timer", function(player) nimbara.set_timer(player, "mint_ore", 1, {interval = 1}) end)
nimbara.define_action("send_items", function(player, recipient) nimbara.send_message(player, recipient, "parcel", {items = player.items}) end)` });
const [sender, recipient, observer] = await cluster.connectClients("ada", "bob", "carol");
const countUnits = () => recipient.privateState.inventory.reduce((sum, item) => sum + item.quantity, 0);
await teleportPlayer(sender, 1900, 50);
await callAction(sender, "mint", { type: "ore", quantity: 1 });
if (!IS_CONTROL) await callAction(sender, "start_timer");
await forceRecovery(cluster, 1, false, async () => {
  await callAction(sender, "send_items", recipient.self.id);
  await waitUntil("the stack has arrived", () => countUnits() > 0);
  await callAction(recipient, "add_ore", 99);
  cluster.sendSignal(cluster.listReplicaNames(0), "SIGSTOP");
  setTimeout(() => cluster.sendSignal(cluster.listReplicaNames(0), "SIGCONT"), 20_000); // forceRecovery needs every leader.
});
// The recipient gets no results while its gateway has a later copy of the stack.
const unitCount = await callAction(observer, "count_units", recipient.self.id);
expectEqual("the number of the recipient's 99 own units that remain", Math.min(unitCount, 99), 99);
