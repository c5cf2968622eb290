// Without any fault, a message handler that reads an item of the next message to the same receiver blocks that
// receiver's script messages for 20 s, and is then refused. --control sends the item first.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.parcel]\nkind = "item"', script: `
nimbara.define_action("send_parcel", function(player, receiver)
  local parcel = nimbara.mint_item(player, "parcel")
  if ${IS_CONTROL} then nimbara.send_message(player, receiver, "parcel", {items = {parcel}, money = 1}) end
  nimbara.send_message(player, receiver, "notice", {arguments = parcel, money = 10})
  if ${!IS_CONTROL} then nimbara.send_message(player, receiver, "parcel", {items = {parcel}, money = 1}) end
end)
nimbara.on_message("notice", function(player, message) player.name = message.arguments.is_accessible and "arrived" or "in transit" end)` });
const [sender, receiver] = await cluster.connectClients("sender", "receiver");
await callAction(sender, "send_parcel", receiver.self.id);
const startTime = performance.now();
await pollCondition(() => receiver.privateState.balance % 10 === 1, 40_000);
expectEqual("the delivery", { isWithin5s: performance.now() - startTime < 5000, balance: receiver.privateState.balance }, { isWithin5s: true, balance: 511 });
