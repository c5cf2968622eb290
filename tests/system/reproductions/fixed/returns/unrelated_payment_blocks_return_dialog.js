// The console's dialog can't return a theft after an unrelated payment of the same amount. --control omits that payment.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";
import { openConsolePage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true, script: `
nimbara.define_action("rob", function(player, _, target) nimbara.transfer_money(target, player, 200) end)
nimbara.define_action("pay", function(player, _, target) nimbara.transfer_money(player, target, 200) end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
for (const action of IS_CONTROL ? ["rob"] : ["rob", "pay"]) await callAction(thief, action, 0, victim.self);
await cluster.waitForHistory(victim);
const page = await openConsolePage(cluster, victim);
await page.locator("tr", { hasText: "rob" }).getByRole("button", { name: "Return…" }).click();
const text = await page.locator("dialog, #toasts", { hasText: /\S/ }).first().textContent();
expectEqual(`whether "${text}" shows the payment`, text.includes("$200 from thief to victim"), !IS_CONTROL);
await page.fill("dialog [name=reason]", "theft");
await page.getByRole("button", { name: "Confirm" }).click();
await page.locator("#toasts", { hasText: "done" }).waitFor();
await callAction(victim, "ping");
expectEqual("the victim's balance", victim.privateState.balance, IS_CONTROL ? 500 : 700);
