// If a return from two holders fails for the second, the console's dialog omits that the first one's goods
// have moved. In --control the second holder keeps its unit.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk, waitUntil } from "../harness/index.js";
import { openConsolePage } from "../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.gold]\nkind = "item"\nmax_stack_size = 100' });
const [victim, thief, accomplice] = await cluster.connectClients("victim", "thief", "accomplice");
const findStack = (holder) => waitUntil("the holder has a stack", () => holder.privateState.inventory[0]);
await requireOk(victim.actions.give(thief.self, await callAction(victim, "mint", { type: "gold", quantity: 2 }), 2));
await requireOk(thief.actions.give(accomplice.self, await findStack(thief), 1));
await cluster.waitForHistory(victim);
const page = await openConsolePage(cluster, victim);
await page.getByRole("button", { name: "Return…" }).click();
const [firstSource, secondSource] = await Promise.all([0, 1].map((index) => page.locator("dialog bdi").nth(index).textContent()));
if (!IS_CONTROL) {
  const secondHolder = secondSource.includes("thief") ? thief : accomplice;
  await requireOk(secondHolder.actions.consume(await findStack(secondHolder)));
  await cluster.waitForHistory(victim);
}
await page.fill("dialog [name=reason]", "theft");
await page.getByRole("button", { name: "Confirm" }).click();
const outcome = await page.locator("dialog [role=alert], #toasts", { hasText: /\S/ }).first().textContent();
await findStack(victim);
expectEqual(`whether "${outcome}" names the returned goods`, outcome.includes(firstSource), true);
