// A thief repays 50 cash in a wallet that is inside a bag, and the return takes 50 again. --control gives the wallet alone.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[types.wallet]\nkind = "item"', script: `
nimbara.define_action("lose_cash", function(player, thief) nimbara.transfer_money(player, thief, 50) end)
nimbara.define_action("pack_cash", function(player)
  nimbara.transfer_money(player, nimbara.mint_item(${IS_CONTROL ? "player" : 'nimbara.mint_item(player, "bag")'}, "wallet"), 50)
  return player.items[1]
end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
await callAction(victim, "lose_cash", thief.self.id);
await requireOk(thief.actions.give(victim.self, await callAction(thief, "pack_cash")));
await cluster.waitForHistory(thief);
const theft = await cluster.waitForEntry("victim", ({ name }) => name === "transfer.cash");
await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" });
await callAction(thief, "ping");
expectEqual("the thief's balance", thief.privateState.balance, 500);
