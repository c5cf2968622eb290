// ada stores 9 sandwiches in a stash, bob stores 1, and a thief takes 10. The dialog on bob's page proposed all 10.
// The console and the CLI then confirm returns by `item` from that stash, with the preview's digest. In --control bob stores all 10.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, runCommand } from "../../harness/index.js";
import { openConsolePage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true, tables: `[types.sandwich]\nkind = "item"\nmax_stack_size = 20\n[types.ring]\nkind = "item"
[placements.stash]\ntype = "container"\nunique_key = "stash"\nposition_m = [51, 50]`, script: `
nimbara.define_action("deposit", function(player, goods)
  local item = nimbara.mint_item(player, goods.type, goods.quantity)
  nimbara.transfer_item(item, player, nimbara.find_by_key("stash"))
  return item
end)
nimbara.define_action("rob", function(player)
  local stash = nimbara.find_by_key("stash")
  nimbara.transfer_item(stash.items[1], stash, player)
end)` });
const [ada, bob, thief] = await cluster.connectClients("ada", "bob", "thief");
await callAction(IS_CONTROL ? bob : ada, "deposit", { type: "sandwich", quantity: 9 });
await callAction(bob, "deposit", { type: "sandwich", quantity: 1 });
await callAction(thief, "rob");
const [firstRing, secondRing] = [await callAction(ada, "deposit", { type: "ring", quantity: 1 }), await callAction(ada, "deposit", { type: "ring", quantity: 1 })];
await cluster.waitForHistory(ada);

const page = await openConsolePage(cluster, bob);
await page.locator("tr", { hasText: "rob" }).getByRole("button", { name: "Return…" }).click();
const proposal = { count: await page.inputValue("dialog [name=count]"), hasWarning: (await page.textContent("dialog")).includes("net deposit") };
expectEqual("the dialog's proposal", proposal, IS_CONTROL ? { count: "10", hasWarning: false } : { count: "1", hasWarning: true });

await page.keyboard.press("Escape");
await page.getByRole("button", { name: "Return goods…" }).click();
await page.fill("dialog [name=item]", `id:${firstRing}`);
await page.fill("dialog [name=reason]", "theft");
await page.getByRole("button", { name: "Confirm" }).click();
await page.getByText("confirm again").waitFor();
await page.getByRole("button", { name: "Confirm" }).click();
await page.locator("#toasts", { hasText: "done" }).waitFor();
const commandLine = ["staff", "return", "bob", cluster.directory, "--item", `id:${secondRing}`, "--reason", "theft"];
await requireCommand(...commandLine, ...(await runCommand(...commandLine)).stdout.match(/Confirm with: (.*) --item/)[1].split(" "));
const { operations } = await cluster.requireApi("log?command=return");
assert.deepEqual(operations.map(({ result, arguments: { digest } }) => [result, digest?.length]), [["OK", 16], ["OK", 16]]);
