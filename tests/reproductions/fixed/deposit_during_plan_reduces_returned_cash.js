// A thief keeps depositing cash in a stolen bag while its return is planned. The planner subtracts deposits that are newer than
// the balance that it has read, so the bag returns with less than its 100 cash. --control ends the deposits before the return.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, sleep } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"', script: `
nimbara.define_action("deposit_cash", function(player, amount)
  local bag = nimbara.find_item(player, "bag")
  if bag and player.balance >= amount then nimbara.transfer_money(player, bag, amount) end
end)
nimbara.define_action("get_bag_balance", function(_, bag) return bag.balance end)` });
for (let round = 0; round < (IS_CONTROL ? 2 : 40); ++round) {
  const account = `victim${round}`;
  const [victim, thief] = await cluster.connectClients(account, `thief${round}`);
  const bag = await callAction(victim, "mint", { type: "bag" });
  await callAction(victim, "deposit_cash", 100);
  await requireOk(victim.actions.give(thief.self, bag));
  const theft = await cluster.waitForEntry(account, ({ action }) => action === "give");
  let isDepositing = true;
  const deposits = (async () => {
    while (isDepositing) await callAction(thief, "deposit_cash", 5);
  })();
  await sleep(200);
  if (IS_CONTROL) {
    isDepositing = false;
    await deposits;
    await cluster.waitForHistory(thief);
  }
  const { detail } = await cluster.requireApi("return", { account, transfer: theft.sequence, reason: "theft" });
  isDepositing = false;
  await deposits;
  expectEqual(`the returned bag's balance (${detail})`, await callAction(victim, "get_bag_balance", bag), 100);
}
