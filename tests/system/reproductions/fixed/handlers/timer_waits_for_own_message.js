// Without any fault: a timer reads an item while a message returns that item to the timer's object. They wait for
// each other for 20 s, and the timer is then discarded. In --control the receiver accepts the message.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.parcel]\nkind = "item"', script: `
nimbara.define_action("send_parcel", function(player, receiver)
  local parcel = nimbara.mint_item(player, "parcel")
  nimbara.send_message(player, receiver, "parcel", {items = {parcel}})
  nimbara.set_timer(player, "pay_fee", 0.01, {arguments = parcel})
end)
nimbara.on_message("parcel", function() if ${!IS_CONTROL} then nimbara.refuse() end end)
nimbara.on_timer("pay_fee", function(player, parcel)
  player.name = tostring(parcel.is_accessible)
  nimbara.mint_money(player, 1)
end)` });
const [sender, receiver] = await cluster.connectClients("sender", "receiver");
await teleportPlayer(receiver, 1900, 50);
for (let count = 1; count <= 30; ++count, await sleep(count)) {
  await callAction(sender, "send_parcel", receiver.self.id);
  const hasCompleted = await pollCondition(() => sender.privateState.balance === 500 + count, 30_000);
  expectEqual(`whether timer ${count} has completed within 30 s`, hasCompleted, true);
}
