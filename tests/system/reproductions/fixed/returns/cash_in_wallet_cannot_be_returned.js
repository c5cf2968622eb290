// A thief moves all its cash into a wallet of its own. The trace of the theft omitted the wallet, and a return from it was refused
// with UNKNOWN_TARGET.
import { Cluster, callAction, expectEqual, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.wallet]\nkind = "item"', script: `
nimbara.define_action("rob", function(player, amount, victim) nimbara.transfer_money(victim, player, amount) end)
nimbara.define_action("fill_wallet", function(player, wallet) nimbara.transfer_money(player, wallet, player.balance) end)
nimbara.define_action("read_balances", function(player, wallet) return {player.balance, wallet.balance} end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
const wallet = await callAction(thief, "mint", { type: "wallet" });
await callAction(thief, "rob", 200, victim.self);
await callAction(thief, "fill_wallet", wallet);
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ name }) => name === "transfer.cash");
const request = { account: "victim", transfer: theft.sequence, reason: "theft" };
expectEqual("the result without a confirmation", (await cluster.callApi("return", request)).body.result, "CONFIRMATION_REQUIRED");

const { as_of_sequence: earlySequence } = await cluster.requireApi(`trace?account=victim&transfer=${theft.sequence}`);
await cluster.requireApi("mint", { account: "thief", amount: 10, reason: "gift" });
await callAction(thief, "fill_wallet", wallet);
await cluster.waitForHistory(thief);
expectEqual("the result after a change of the wallet",
  (await cluster.callApi("return", { ...request, as_of_sequence: earlySequence, from: `id:${wallet}`, amount: 200 })).body.result, "PREVIEW_OUTDATED");

for (const [remainingAmount, amount] of [[200, 150], [50, 50]]) {
  const { as_of_sequence, sources } = await cluster.requireApi(`trace?account=victim&transfer=${theft.sequence}`);
  expectEqual("the list of sources", sources.map((source) => [source.from.id, source.amount]), [[`${wallet}`, remainingAmount]]);
  const { body } = await cluster.callApi("return", { ...request, as_of_sequence, from: `id:${wallet}`, amount });
  expectEqual("the result of the return", body.result, "OK");
  await cluster.waitForHistory(victim);
}
const returnCash = async (amount) => (await cluster.callApi("return", { account: "victim", from: `id:${wallet}`, amount, reason: "fine" })).body.result;
expectEqual("the result for more than the wallet's cash", await returnCash(511), "INSUFFICIENT_FUNDS");
expectEqual("the result without a transfer", await returnCash(30), "OK");

await pollCondition(() => Number(victim.privateState.balance) === 530, 10_000);
expectEqual("the victim's balance", Number(victim.privateState.balance), 530);
expectEqual("the balances of the thief and its wallet", await callAction(thief, "read_balances", wallet), [0, 480]);
