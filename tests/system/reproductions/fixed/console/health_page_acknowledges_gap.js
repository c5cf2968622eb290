// A console of an earlier release has acted, and its database is lost before the upgrade. The Health page has no button that
// acknowledges the gap, so new idempotency keys stay refused. --control has no such console.
import { Cluster, IS_CONTROL, expectEqual, pollCondition } from "../../harness/index.js";
import { openHealthPage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true });
if (!IS_CONTROL) await cluster.startClient("console:0123456789ab", { claims: { service: true } }).ready;
await cluster.connectClient("ada");
const sendNewOrder = () => cluster.callApi("mint", { account: "ada", amount: 100, reason: "An order" }, { "Idempotency-Key": "order-2" });
if (!IS_CONTROL) {
  const expectRefusal = async (description) => {
    const { status, body } = await sendNewOrder();
    expectEqual(description, [status, /staff acknowledge/.test(body.error)], [503, true]);
  };
  await expectRefusal("the refusal of a new key");
  await cluster.restartConsole();
  await expectRefusal("the refusal after a restart");
  const page = await openHealthPage(cluster);
  await page.getByText("lacks the idempotency keys").first().waitFor();
  const button = page.getByRole("button", { name: "Acknowledge gap" });
  expectEqual("the number of Acknowledge buttons", await button.count(), 1);
  await button.click();
  await page.getByRole("button", { name: "Confirm" }).click();
  expectEqual("whether the page removes the button", await pollCondition(async () => (await page.locator("main button", { hasText: "Acknowledge gap" }).count()) === 0, 60_000), true);
  await cluster.restartConsole();
}
expectEqual("whether a new key is accepted", await pollCondition(async () => (await sendNewOrder()).status === 200, 60_000), true);
