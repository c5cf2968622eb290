// `staff delete` reports UNKNOWN_TARGET for an offline character or, with --item, for a held item. With --dialog, the
// console shows a result code instead of its cause. With --replica, the status calls a hung replica "unverified".
// Variants: --item --dialog --replica
import { Cluster, callAction, expectEqual, hasOption, requireCommand, runCommand, waitUntil } from "../../harness/index.js";
import { createPage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.coffee]\nkind = "item"' });
async function openPage(name) {
  const page = await createPage();
  await page.goto(`http://${cluster.consoleAddress}/#token=${await requireCommand("staff", "add", "sam", cluster.directory, "--role", "administrator")}`);
  await page.getByRole("link", { name }).click();
  return page;
}
if (hasOption("--dialog")) {
  const page = await openPage("Staff log");
  await page.getByRole("button", { name: "Invoke a script action…" }).click();
  await page.fill("dialog [name=action]", "missing");
  await page.getByRole("button", { name: "Confirm" }).click();
  expectEqual("the dialog's message", await page.locator("dialog p", { hasText: "Refused" }).textContent(), "Refused: no script defines this action");
} else if (hasOption("--replica")) {
  await cluster.waitForVoters(0, 3);
  const index = (await cluster.findLeaderName()) === "replica-0" ? 1 : 0;
  cluster.sendSignal(`replica-${index}`, "SIGSTOP");
  const prefix = `replica ${cluster.replicas[index]}: `;
  const page = await openPage("Health");
  expectEqual("the problem", await page.locator("p.warning", { hasText: prefix }).textContent(), `${prefix}unresponsive`);
} else {
  const ada = await cluster.connectClient("ada");
  await callAction(ada, "mint", { type: "coffee" });
  await cluster.waitForHistory(ada);
  const [object, cause] = hasOption("--item") ? [`id:${ada.privateState.inventory[0].id}`, "is held by"] : ["ada", "character can't be deleted"];
  await ada.logout();
  await waitUntil("ada is offline", async () => !(await cluster.requireApi("object?object=ada")).is_online);
  const { stdout, stderr } = await runCommand("staff", "delete", object, cluster.directory, "--reason", "Erasure request");
  expectEqual(`whether "${stdout}${stderr}" names the cause`, stderr.includes(cause), true);
}
