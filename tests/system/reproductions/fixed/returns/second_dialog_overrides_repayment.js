// A thief takes 200 cash and repays 100. Two moderators each confirm the remaining 100, and both confirmations succeed.
// --control omits the repayment.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";
import { createPage } from "../../harness/pages.js";
import { requireCommand } from "../../harness/cluster.js";

const cluster = await Cluster.start({ hasConsole: true, script: `
nimbara.define_action("rob", function(player, _, target) nimbara.transfer_money(target, player, 200) end)
nimbara.define_action("pay", function(player, _, target) nimbara.transfer_money(player, target, 100) end)` });
const [victim, thief] = await cluster.connectClients("victim", "thief");
for (const action of IS_CONTROL ? ["rob"] : ["rob", "pay"]) await callAction(thief, action, 0, victim.self);
await cluster.waitForHistory(victim);
const pages = [];
for (const member of ["alex", "sam"]) {
  const page = await createPage();
  await page.goto(`http://${cluster.consoleAddress}/#token=${await requireCommand("staff", "add", member, cluster.directory, "--role", "moderator")}`);
  await page.locator("#member-name", { hasText: member }).waitFor();
  await page.goto(`http://${cluster.consoleAddress}/#/object?id=${victim.self.id}`);
  await page.locator("tr", { hasText: "rob" }).getByRole("button", { name: "Return…" }).click();
  await page.fill("dialog [name=reason]", "theft");
  if (!IS_CONTROL) await page.fill("dialog [name=count]", "100");
  pages.push(page);
}
for (const page of pages) {
  await page.getByRole("button", { name: "Confirm" }).click();
  await sleep(2000);
  await cluster.waitForHistory(victim);
}
await callAction(victim, "ping");
expectEqual("the victim's balance", victim.privateState.balance, 500);
