// A forced recovery of shard 1 loses the sending of an item to shard 0, so both players have it. The sender then can't
// log in at the recipient's gateway. In --control the survivor has every entry.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, teleportPlayer } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.book]\nkind = "item"', script: `
nimbara.define_action("get_self", function(player) return player end)
nimbara.on_message("parcel", function() end)
nimbara.define_action("send_items", function(player, recipient) nimbara.send_message(player, recipient, "parcel", {items = player.items}) end)` });
const [sender, recipient] = await cluster.connectClients("ada", "bob");
await teleportPlayer(sender, 1900, 50);
const recipientReference = await callAction(recipient, "get_self");
await callAction(sender, "mint", { type: "book", quantity: 1 });
await forceRecovery(cluster, 1, IS_CONTROL, () => callAction(sender, "send_items", recipientReference));
const nextClient = cluster.startClient("ada");
expectEqual("the result of the login", await awaitResultCode(nextClient.ready.then(() => nextClient.actions.call("ping"))), "ok");
