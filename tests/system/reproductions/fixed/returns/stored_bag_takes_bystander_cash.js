// A thief empties a stolen bag while it is in a stash, and a bystander then deposits 80 cash in it. The return takes that cash.
// With --control the thief empties the bag before storing it.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.locker]\nkind = "container"\n[types.bag]\nkind = "item"', script: `
nimbara.define_action("create_stash", function(player) return nimbara.create_object("locker", { position = player }) end)
nimbara.define_action("deposit_cash", function(player, values) nimbara.transfer_money(player, values.holder.items[1], values.amount) end)
nimbara.define_action("withdraw_cash", function(player, holder) nimbara.transfer_money(holder.items[1], player, 100) end)
nimbara.define_action("get_bag_balance", function(player) return player.items[1] and player.items[1].balance or 0 end)` });
const [victim, thief, bystander] = await cluster.connectClients("victim", "thief", "bystander");
const stash = await callAction(thief, "create_stash");
const bag = await callAction(victim, "mint", { type: "bag" });
await callAction(victim, "deposit_cash", { holder: victim.self.id, amount: 100 });
await requireOk(victim.actions.give(thief.self, bag));
if (IS_CONTROL) await callAction(thief, "withdraw_cash", thief.self.id);
await requireOk(thief.actions.store(stash, bag));
if (!IS_CONTROL) await callAction(thief, "withdraw_cash", stash);
await callAction(bystander, "deposit_cash", { holder: stash, amount: 80 });
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ action }) => action === "give");
const { body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual(`the bystander's cash that the victim got (${body.error ?? body.detail})`, await callAction(victim, "get_bag_balance"), 0);
