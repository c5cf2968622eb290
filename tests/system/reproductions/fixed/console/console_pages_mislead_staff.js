// The console's pages could not extend a ban or erase a user, and showed JSON and "Failed to fetch". The return preview listed
// a deducted return as not deducted, named a user's first character for its second, called cash used up, and announced a
// whole stack for a return of one unit.
import { Client, createCharacter } from "@nimbara/client";
import { Cluster, callAction, expectEqual, waitUntil } from "../../harness/index.js";
import { openHealthPage } from "../../harness/pages.js";
import { confirmReturn } from "../../harness/returns.js";

const cluster = await Cluster.start({ hasConsole: true, tables: `[players]\nmax_character_count = 2
[types.ring]\nkind = "item"\nmax_stack_size = 20\n[placements.stash]\ntype = "container"\nunique_key = "stash"\nposition_m = [51, 50]`, script: `
nimbara.define_action("rob", function(player) nimbara.transfer_money(nimbara.find_by_key("account:ada"), player, 100) end)
nimbara.define_action("spend", function(player) nimbara.transfer_money(player, nimbara.find_by_key("stash"), player.balance) end)
nimbara.define_action("deposit", function(player)
  local item = nimbara.mint_item(player, "ring", 5)
  nimbara.transfer_item(item, player, nimbara.find_by_key("stash"))
  return item
end)
nimbara.define_action("report", function() return {order = {items = {"ring", "watch"}}} end)` });
const [ada] = await cluster.connectClients("ada", "thief");
const access = { gateways: cluster.gateways, token: cluster.makeToken("thief") };
const thief = await Client.connect({ ...access, character: (await createCharacter(access, "Second")).id });
await callAction(thief, "rob");
const rings = await callAction(thief, "deposit");
await cluster.waitForHistory(ada);
const theft = (await cluster.requireApi("history?object=ada")).entries.find(({ name }) => name === "transfer.cash");
await confirmReturn(cluster, "ada", theft.sequence, { amount: 40 });
await cluster.waitForHistory(ada);

const page = await openHealthPage(cluster);
const clickButton = (name) => page.getByRole("button", { name, exact: true }).click();
async function readReturnDialog() {
  await page.locator("tr", { hasText: "rob" }).getByRole("button", { name: "Return…" }).click();
  const text = await page.textContent("dialog");
  await clickButton("Cancel");
  return text;
}
await page.goto(`http://${cluster.consoleAddress}/#/object?id=${ada.self.id}`);
const previewText = await readReturnDialog();
expectEqual("whether the preview deducts the return, and lists it as not deducted",
  [previewText.includes("Returned earlier: $40 of $100"), previewText.includes("not deducted")], [true, false]);
expectEqual("the preview's source", previewText.match(/60 cash from thief( \(character 2\))?/)[0], "60 cash from thief (character 2)");
await callAction(thief, "spend");
await cluster.waitForHistory(ada);
expectEqual("whether the preview says that the receiver has no cash", (await readReturnDialog()).includes("no cash left"), true);

await clickButton("Return goods…");
for (const [name, value] of Object.entries({ item: `id:${rings}`, quantity: "1", reason: "theft" })) await page.fill(`dialog [name=${name}]`, value);
await clickButton("Confirm");
await page.getByText("confirm again").waitFor();
expectEqual("the start of the preview of 1 unit", (await page.textContent("dialog .preview")).match(/^.*?ring/)[0], "Available5 x ring");
await clickButton("Cancel");

const readBan = async () => (await cluster.requireApi("object?object=ada")).ban;
await cluster.requireApi("ban", { account: "ada", duration: "1h", reason: "theft" });
await clickButton("Extend ban");
for (const [name, value] of Object.entries({ duration: "30d", reason: "again" })) await page.fill(`dialog [name=${name}]`, value);
await clickButton("Confirm");
await waitUntil("the ban is extended", async () => Date.parse((await readBan())?.until) > Date.now() + 29 * 86_400_000);

await clickButton("Erase user");
await page.check("dialog [name=ends_ban]");
await clickButton("Confirm");
await waitUntil("the user is erased", async () => (await cluster.callApi("characters?account=ada")).status === 404);
await page.locator("dialog").waitFor({ state: "detached" });

await page.getByRole("link", { name: "Staff log" }).click();
await clickButton("Invoke a script action…");
await page.fill("dialog [name=action]", "report");
await clickButton("Confirm");
expectEqual("the toast of a table", (await page.locator("#toasts p", { hasText: "order" }).textContent()).split("done: ")[1], "order: (items: (ring, watch))");
await page.locator("tr", { hasText: "items: (ring, watch)" }).waitFor();

await cluster.stopProcesses("console");
expectEqual("the notice without the server", await page.locator("#notice:not(:empty)").textContent(), "the console's server is unreachable");
