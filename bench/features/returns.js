// Times previews and returns after many later transfers. Usage: node bench/features/returns.js [SCALE]
import assert from "node:assert/strict";
import { Random } from "../../tests/audit/support.js";
import { Cluster, callAction, requireOk } from "../../tests/system/reproductions/harness/index.js";
import { openConsolePage } from "../../tests/system/reproductions/harness/pages.js";
import { confirmReturn } from "../../tests/system/reproductions/harness/returns.js";
import { SCALE, makeArray, measureCommand, measureOperation } from "./measurement.js";

const TRANSFER_COUNT = 2000 * SCALE;
const TRADER_COUNT = 20;
const TABLES = '[types.ore]\nkind = "item"\nmax_stack_size = 1000000';
const SCRIPT = `
nimbara.define_action("pass_ore", function(player, quantity, receiver)
  nimbara.transfer_item(player.items[1], player, receiver, quantity)
  for index = 2, #receiver.items do nimbara.merge_stacks(receiver.items[2], receiver.items[1]) end
  nimbara.transfer_money(player, receiver, 1)
end)`;

const cluster = await Cluster.start({ hasConsole: true, tables: TABLES, script: SCRIPT });
const connectPlayer = (account) => cluster.connectClient(account, { claims: { privileged: true } });
const victim = await connectPlayer("victim");
const traders = await Promise.all(makeArray(TRADER_COUNT, (index) => connectPlayer(`trader${index}`)));
for (const player of [victim, ...traders]) await callAction(player, "mint", { type: "ore", quantity: 5000 });
await requireOk(victim.actions.give(traders[0].self, victim.privateState.inventory[0], 4000));
const { sequence } = await cluster.waitForEntry("victim", (entry) => entry.name === "transfer.move" || entry.name === "transfer.units");

const random = new Random(SCALE);
await measureOperation(cluster, `${TRANSFER_COUNT} later transfers, until the history has them`, async () => {
  // In rounds, so that no trader spends its ore before it has received any.
  for (let count = 0; count < TRANSFER_COUNT; count += 50 * TRADER_COUNT) {
    await Promise.all(traders.flatMap((trader) => {
      const others = traders.filter((other) => other !== trader);
      return makeArray(50, () => callAction(trader, "pass_ore", random.drawInteger(1, 20), random.drawElement(others).self));
    }));
  }
  await cluster.waitForHistory(traders[0]);
});
const oreCount = traders.flatMap((trader) => trader.privateState.inventory).reduce((sum, item) => sum + item.quantity, 0);
assert.equal(oreCount, 5000 * TRADER_COUNT + 4000);
await measureOperation(cluster, "GET history, 100 entries", () => cluster.requireApi("history?object=trader1&limit=100"));
await measureCommand(cluster, "history", "history", "trader1", cluster.directory);
await measureOperation(cluster, "GET trace", () => cluster.requireApi(`trace?account=victim&transfer=${sequence}`));
await measureCommand(cluster, "staff trace", "staff", "trace", "victim", cluster.directory, "--transfer", sequence);
const page = await openConsolePage(cluster, victim);
await page.getByRole("button", { name: "Return…" }).first().waitFor();
await measureOperation(cluster, "console page, from Return… to the preview", async () => {
  await page.getByRole("button", { name: "Return…" }).first().click();
  await page.locator("dialog input[type=radio]").first().waitFor();
});
const { status } = await measureOperation(cluster, "GET trace and POST return", () => confirmReturn(cluster, "victim", sequence));
assert.equal(status, 200);
await page.context().browser().close();
process.exit(0);
