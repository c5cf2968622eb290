// The first confirmation fails because the thief has passed its cash on. The thief gets it back and repays everything. The second
// confirmation skips the check for new repayments, and pays again. --control omits the first confirmation.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";
import { openConsolePage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true, script: `
nimbara.define_action("rob", function(player, _, target) nimbara.transfer_money(target, player, 200) end)
nimbara.define_action("pay", function(player, amount, target) nimbara.transfer_money(player, target, amount) end)` });
const [victim, thief, accomplice] = await cluster.connectClients("victim", "thief", "accomplice");
await callAction(thief, "rob", 0, victim.self);
await cluster.waitForHistory(victim);
const page = await openConsolePage(cluster, victim);
await page.locator("tr", { hasText: "rob" }).getByRole("button", { name: "Return…" }).click();
await page.fill("dialog [name=reason]", "theft");
await callAction(thief, "pay", 700, accomplice.self);
await cluster.waitForHistory(victim);
if (!IS_CONTROL) {
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.locator("dialog", { hasText: "Refused: the holder has too little cash" }).waitFor();
}
await callAction(accomplice, "pay", 700, thief.self);
await callAction(thief, "pay", 200, victim.self);
await cluster.waitForHistory(victim);
await page.getByRole("button", { name: "Confirm" }).click();
await sleep(2000);
await callAction(victim, "ping");
expectEqual("the victim's balance", victim.privateState.balance, 500);
