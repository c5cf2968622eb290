// A victim stores a bag with a wallet in a stash, and then pays 100 of its own cash into that wallet. A thief who has stolen 50 hands it
// the bag unchanged, and the return is refused as repaid. With --control the victim pays before it stores the bag.
// Variants: --unnested
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.locker]\nkind = "container"\n[types.bag]\nkind = "item"\n[types.wallet]\nkind = "item"', script: `
nimbara.define_action("create_stash", function(player) return nimbara.create_object("locker", { position = player }) end)
nimbara.define_action("add_wallet", function(_, bag) nimbara.mint_item(bag, "wallet") end)
nimbara.define_action("deposit_cash", function(player, holder) nimbara.transfer_money(player, holder.items[1].items[1] or holder.items[1], 100) end)
nimbara.define_action("take_bag", function(player, stash) nimbara.transfer_item(stash.items[1], stash, player) end)
nimbara.define_action("steal_cash", function(player, amount, target) nimbara.transfer_money(target, player, amount) end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const stash = await callAction(victim, "create_stash");
const bag = await callAction(victim, "mint", { type: "bag" });
if (!hasOption("--unnested")) await callAction(victim, "add_wallet", bag);
if (IS_CONTROL) await callAction(victim, "deposit_cash", victim.self.id);
await requireOk(victim.actions.store(stash, bag));
if (!IS_CONTROL) await callAction(victim, "deposit_cash", stash);
await callAction(thief, "steal_cash", 50, victim.self);
await callAction(thief, "take_bag", stash);
await requireOk(thief.actions.give(victim.self, bag));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ name, destination_root }) => name === "transfer.cash" && destination_root.key === "account:thief");
const { status, body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
expectEqual(`the status of the return (${body.error ?? body.detail})`, status, 200);
