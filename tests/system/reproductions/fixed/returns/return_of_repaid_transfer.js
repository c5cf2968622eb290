// The return of a payment that its receiver has repaid pays the victim again. With --units it is units of a stack.
// --control omits the repayment.
// Variants: --units
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireOk, waitUntil } from "../../harness/index.js";

const hasUnits = hasOption("--units");
const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 1000',
  script: 'nimbara.define_action("pay", function(player, amount, target) nimbara.transfer_money(player, target, amount) end)' });
const [victim, thief] = await cluster.connectClients("victim", "thief");
for (const player of [victim, thief]) await callAction(player, "mint", { type: "gold", quantity: 500 });
const transferGoods = ({ actions, privateState }, { self }) => requireOk(hasUnits ? actions.give(self, privateState.inventory[0], 200) : actions.call("pay", 200, self));
await transferGoods(victim, thief);
const theft = await cluster.waitForEntry("victim", ({ name }) => name === (hasUnits ? "transfer.units" : "transfer.cash"));
if (!IS_CONTROL) await transferGoods(thief, victim);
await cluster.waitForHistory(victim);
await waitUntil("the return has a final result", async () => {
  const { status } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, reason: "theft" }, { "Idempotency-Key": "return" });
  return [200, 400, 409].includes(status);
});
await callAction(victim, "ping");
const { balance, inventory } = victim.privateState;
expectEqual("the victim's total", hasUnits ? inventory.reduce((sum, { quantity }) => sum + quantity, 0) : balance, 500);
const { receipts } = await cluster.requireApi(`trace?account=victim&transfer=${theft.sequence}`);
expectEqual("the goods of the receipts", receipts.map(({ balance, quantity }) => balance + quantity), [200]);
// A confirmation overrides a repayment, but not an earlier return.
for (const expectedStatus of [IS_CONTROL ? 400 : 200, 400]) {
  const { as_of_sequence } = await cluster.requireApi(`trace?account=victim&transfer=${theft.sequence}`);
  const goods = hasUnits ? { item: `id:${thief.privateState.inventory[0].id}`, quantity: 200 } : { amount: 200 };
  const { status } = await cluster.callApi("return", { account: "victim", transfer: theft.sequence, as_of_sequence, from: "thief", ...goods, reason: "theft" });
  expectEqual("the status of a confirmed return", status, expectedStatus);
}
