// A courier once withdrew the victim's units from a shared stash, and passed them on. A thief later repays 5 stolen units through
// that courier, and the return takes the 5 again. --control omits the courier's withdrawal.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.locker]\nkind = "container"\n[types.gold]\nkind = "item"\nmax_stack_size = 100', script: `
nimbara.define_action("create_stash", function(player) return nimbara.create_object("locker", { position = player }) end)
nimbara.define_action("deposit_gold", function(player, stash) nimbara.transfer_item(player.items[1], player, stash, 10) end)
nimbara.define_action("withdraw_gold", function(player, stash) nimbara.transfer_item(stash.items[1], stash, player, 10) end)
nimbara.define_action("pass_gold", function(player, count, target) nimbara.transfer_item(player.items[1], player, target, count) end)` });
const [victim, thief, courier, buyer] = await cluster.connectClients("victim", "thief", "courier", "buyer");
for (const player of [victim, thief]) await callAction(player, "mint", { type: "gold", quantity: 20 });
const stash = await callAction(victim, "create_stash");
await callAction(victim, "deposit_gold", stash);
if (!IS_CONTROL) {
  await callAction(courier, "withdraw_gold", stash);
  await callAction(courier, "pass_gold", 10, buyer.self);
}
for (const [giver, receiver] of [[victim, thief], [thief, courier], [courier, victim]]) await callAction(giver, "pass_gold", 5, receiver.self);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ name, destination_root }) => name === "transfer.units" && destination_root.key === "account:thief");
const { body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual("the result of the return", body.result, "CONFIRMATION_REQUIRED");
expectEqual("the list of receipts", body.preview.receipts.map(({ source_root, quantity }) => [source_root.key, quantity]), [["account:courier", 5]]);
await callAction(thief, "ping");
expectEqual(`the thief's unit count (${body.error ?? body.detail})`, thief.privateState.inventory[0].quantity, 20);
