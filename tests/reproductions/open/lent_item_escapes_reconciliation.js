// A forced recovery of shard 1 loses the sending of an item whose recipient is lent during the reconciliation. Both copies
// stay, and the sender can't log in after the loan's return. --control omits the loan.
import assert from "node:assert";

import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, teleportPlayer, waitUntil } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 4, tables: '[types.book]\nkind = "item"', script: `
nimbara.on_message("parcel", function() end)
nimbara.define_action("credit", function(_, target) nimbara.mint_money(target, 1) end)
nimbara.define_action("count_items", function(player) return #player.items end)
nimbara.define_action("send_items", function(player, recipient) nimbara.send_message(player, recipient, "parcel", {items = player.items}) end)` });
const [sender, recipient, borrower] = await cluster.connectClients("ada", "bob", "carol");
await teleportPlayer(sender, 50, 1900);
await teleportPlayer(borrower, 1900, 1900);
await callAction(sender, "mint", { type: "book", quantity: 1 });
await forceRecovery(cluster, 1, false, async () => {
  await callAction(sender, "send_items", recipient.self.id);
  await waitUntil("the item has arrived", () => recipient.privateState.inventory.length === 1);
  for (let attempt = 0; !IS_CONTROL; ++attempt) {
    assert(attempt < 100, "no pause of the borrower's node began during a loan");
    const results = Array.from({ length: 30 }, () => borrower.actions.call("credit", recipient.self.id));
    await results[3];
    await sleep(attempt % 20);
    cluster.sendSignal("node-3", "SIGSTOP");
    await sleep(200);
    if ((await awaitResultCode(recipient.actions.call("ping"), 2000)) === "no_result") break;
    cluster.sendSignal("node-3", "SIGCONT");
    await Promise.all(results);
  }
});
cluster.sendSignal("node-3", "SIGCONT");
await callAction(recipient, "ping");
await sleep(5000);
const nextClient = cluster.startClient("ada");
expectEqual("the result of the login", await awaitResultCode(nextClient.ready.then(() => nextClient.actions.call("ping")), 30_000), "ok");
expectEqual("the number of items", (await callAction(nextClient, "count_items")) + (await callAction(recipient, "count_items")), 1);
