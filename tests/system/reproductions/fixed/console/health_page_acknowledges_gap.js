// After console.sqlite is replaced by an older copy, the Health page has no button that acknowledges the gap, so new
// idempotency keys stay refused. --control keeps the database.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, pollCondition, waitUntil } from "../../harness/index.js";
import { openHealthPage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true });
await cluster.connectClient("ada");
const [directory, copy] = ["console", "console_copy"].map((name) => `${cluster.directory}/${name}`);
const order = { account: "ada", amount: 100, reason: "An order" };
const sendNewOrder = () => cluster.callApi("mint", order, { "Idempotency-Key": "order-2" });
await cluster.restartConsole(() => fs.cpSync(directory, copy, { recursive: true }));
await cluster.requireApi("mint", order);
if (!IS_CONTROL) {
  await cluster.restartConsole(() => fs.cpSync(copy, directory, { recursive: true }));
  await waitUntil("a new key is refused", async () => /older copy/.test((await sendNewOrder()).body.error));
  const page = await openHealthPage(cluster);
  await page.getByText("older copy").first().waitFor();
  const button = page.getByRole("button", { name: "Acknowledge gap" });
  expectEqual("the number of Acknowledge buttons", await button.count(), 1);
  await button.click();
  await page.getByRole("button", { name: "Confirm" }).click();
  expectEqual("whether the page removes the button", await pollCondition(async () => (await page.locator("main button", { hasText: "Acknowledge gap" }).count()) === 0, 60_000), true);
}
expectEqual("whether a new key is accepted", await pollCondition(async () => (await sendNewOrder()).status === 200, 60_000), true);
