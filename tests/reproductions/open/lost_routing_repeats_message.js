// A forced recovery of shard 1 keeps a pending message, but loses its routing. Shard 0 imports the message twice, and the
// recipient gets its money twice. In --control the survivor has every entry.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const links = [];
const cluster = await Cluster.start({ shardCount: 2, tables: '[types.book]\nkind = "item"', async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(1)) links.push(await cluster.addProxies(name, 0));
}, script: `
nimbara.on_message("parcel", function() end)
nimbara.define_action("count_items", function(player) return #player.items end)
nimbara.define_action("send_items", function(player, recipient) nimbara.send_message(player, recipient, "parcel", {items = player.items, money = 10}) end)` });
const [sender, recipient, buyer] = await cluster.connectClients("ada", "bob", "carol");
await teleportPlayer(sender, 1900, 50);
await callAction(sender, "mint", { type: "book", quantity: 1 });
await sleep(1000);
for (const link of links) link.stallTraffic();
await callAction(sender, "send_items", recipient.self.id);
await forceRecovery(cluster, 1, IS_CONTROL, async () => {
  for (const link of links) link.resumeTraffic();
  await waitUntil("the item has arrived", () => recipient.privateState.inventory.length === 1);
  await callAction(recipient, "send_items", buyer.self.id);
});
const getHoldings = async (client) => [await callAction(client, "count_items"), client.privateState.balance];
expectEqual("the item count and balance of the recipient and the buyer", await Promise.all([recipient, buyer].map(getHoldings)), [[0, 500], [1, 510]]);
