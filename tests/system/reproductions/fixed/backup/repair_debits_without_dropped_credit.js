// Ada in district 0 sends a book and 100 to Bob in district 1, who sends both back. A forced recovery of shard 1 loses the import
// and the sending. `restore --from-replicas` drops the first message with its amount, because the book has a later copy, but
// still debits Bob for the second. In --control the messages have no book.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.book]\nkind = "item"', script: `
nimbara.define_action("get_self", function(player) return player end)
nimbara.define_action("get_balance", function(player) return player.balance end)
nimbara.on_message("parcel", function() end)
nimbara.define_action("send_goods", function(player, recipient)
  nimbara.send_message(player, recipient, "parcel", {items = player.items, money = 100})
end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
if (!IS_CONTROL) await callAction(ada, "mint", { type: "book" });
await teleportPlayer(bob, 1900, 50);
await forceRecovery(cluster, 1, false, async () => {
  for (const [sender, recipient, balance] of [[ada, bob, 600], [bob, ada, 500]]) {
    await callAction(sender, "send_goods", await callAction(recipient, "get_self"));
    await waitUntil("the goods have arrived", async () => (await callAction(recipient, "get_balance")) === balance);
  }
});
for (const client of [ada, bob]) client.abortSession();
console.log(await restoreInPlace(cluster));
const clients = await cluster.connectClients("ada", "bob");
await sleep(3000);
expectEqual("the balances of Ada and Bob", await Promise.all(clients.map((client) => callAction(client, "get_balance"))), [500, 500]);
