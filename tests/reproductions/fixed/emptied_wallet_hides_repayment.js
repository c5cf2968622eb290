// A victim stores a wallet with 100 cash in a stash, and withdraws the cash. A thief repays 50 stolen cash in that wallet, and the
// return takes the 50 again. With --control the victim withdraws the cash before storing the wallet.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.locker]\nkind = "container"\n[types.wallet]\nkind = "item"', script: `
nimbara.define_action("create_stash", function(player) return nimbara.create_object("locker", { position = player }) end)
nimbara.define_action("deposit_cash", function(player, amount) nimbara.transfer_money(player, player.items[1], amount) end)
nimbara.define_action("withdraw_cash", function(player, holder) nimbara.transfer_money(holder.items[1], player, 100) end)
nimbara.define_action("take_wallet", function(player, stash) nimbara.transfer_item(stash.items[1], stash, player) end)
nimbara.define_action("steal_cash", function(player, amount, target) nimbara.transfer_money(target, player, amount) end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const stash = await callAction(victim, "create_stash");
const wallet = await callAction(victim, "mint", { type: "wallet" });
await callAction(victim, "deposit_cash", 100);
if (IS_CONTROL) await callAction(victim, "withdraw_cash", victim.self.id);
await requireOk(victim.actions.store(stash, wallet));
if (!IS_CONTROL) await callAction(victim, "withdraw_cash", stash);
await callAction(thief, "steal_cash", 50, victim.self);
await callAction(thief, "take_wallet", stash);
await callAction(thief, "deposit_cash", 50);
await requireOk(thief.actions.give(victim.self, wallet));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ name, destination_root }) => name === "transfer.cash" && destination_root.key === "account:thief");
const { body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
await callAction(thief, "ping");
expectEqual(`the thief's balance (${body.error ?? body.detail})`, thief.privateState.balance, 500);
