// The console's Invoke dialog rounds an integer above 2^53 in `arguments`, such as a Discord id, and the script saves
// the wrong value with the result OK. --control sends the same text with `nimbara staff invoke`.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand } from "../../harness/index.js";
import { createPage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.character.fields]\ndiscord_id = { type = "integer" }', script: `
nimbara.define_action("link", function(_, values, player) player.fields.discord_id = values.discord_id return values.discord_id end, {is_privileged = true, allows_remote_target = true})
nimbara.define_action("get_link", function(player) return tostring(player.fields.discord_id) end)` });
const ada = await cluster.connectClient("ada");
const discordId = "803511102246789123";
const argumentText = `{"discord_id": ${discordId}}`;
if (IS_CONTROL) {
  await requireCommand("staff", "invoke", "link", cluster.directory, "--account", "ada", "--arguments", argumentText, "--idempotency-key", "link-1");
} else {
  const page = await createPage();
  await page.goto(`http://${cluster.consoleAddress}/#token=${await requireCommand("staff", "add", "sam", cluster.directory, "--role", "administrator")}`);
  await page.getByRole("link", { name: "Staff log" }).click();
  await page.getByRole("button", { name: "Invoke a script action…" }).click();
  for (const [name, value] of Object.entries({ action: "link", account: "ada", arguments: argumentText })) await page.fill(`dialog [name=${name}]`, value);
  await page.getByRole("button", { name: "Confirm" }).click();
  expectEqual("the returned integer on the page", (await page.locator("#toasts .good").textContent()).match(/\d+/)[0], discordId);
}
expectEqual("the saved discord_id", await callAction(ada, "get_link"), discordId);
