// A forced recovery repeats a message with a stack. Its later holder has used 1 of its 5 units, so the repeated stack
// replaces the other 4, and moves to the first recipient. In --control the survivor has every entry.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";
const links = [];
const cluster = await Cluster.start({ shardCount: 2, tables: '[types.book]\nkind = "item"\nmax_stack_size = 100', async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(1)) links.push(await cluster.addProxies(name, 0));
}, script: `
nimbara.on_message("parcel", function() end)
nimbara.define_action("mint_stack", function(p) nimbara.mint_item(p, "book", 5) end)
nimbara.define_action("burn_unit", function(p) nimbara.burn_item(p.items[1], p, 1) end)
nimbara.define_action("count_items", function(player) return #player.items end)
nimbara.define_action("send_items", function(player, recipient) nimbara.send_message(player, recipient, "parcel", {items = player.items}) end)` });
const [sender, recipient, buyer] = await cluster.connectClients("ada", "bob", "carol");
await teleportPlayer(sender, 1900, 50);
await callAction(sender, "mint_stack");
await sleep(1000);
for (const link of links) link.stallTraffic();
await callAction(sender, "send_items", recipient.self.id);
await forceRecovery(cluster, 1, IS_CONTROL, async () => {
  for (const link of links) link.resumeTraffic();
  await waitUntil("the item has arrived", () => recipient.privateState.inventory.length >= 1);
  await callAction(recipient, "send_items", buyer.self.id);
  await waitUntil("the item has arrived", () => buyer.privateState.inventory.length >= 1);
  await callAction(buyer, "burn_unit");
});
expectEqual("the item counts of the recipient and the buyer", [await callAction(recipient, "count_items"), await callAction(buyer, "count_items")], [0, 1]);
