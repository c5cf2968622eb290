// A thief moves all its cash into a wallet of its own. `trace` previews the wallet's cash, but the confirmed return is refused
// with UNKNOWN_TARGET, because `from` must be a root. --control leaves the cash with the thief.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.wallet]\nkind = "item"', script: `
nimbara.define_action("rob", function(player, amount, victim) nimbara.transfer_money(victim, player, amount) end)
nimbara.define_action("fill_wallet", function(player, wallet) nimbara.transfer_money(player, wallet, player.balance) end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const wallet = await callAction(thief, "mint", { type: "wallet" });
await callAction(thief, "rob", 200, victim.self);
if (!IS_CONTROL) await callAction(thief, "fill_wallet", wallet);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ name }) => name === "transfer.cash");
const from = IS_CONTROL ? "thief" : `id:${wallet}`;
const { as_of_sequence } = await cluster.requireApi(`trace?account=victim&from=${from}`);
const { body } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, as_of_sequence, from, amount: 200, reason: "theft" });
expectEqual("the result of the return", body.result, "OK");
