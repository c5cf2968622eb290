// While one action has no result, the play page refuses all others, chat included. It does not show a purchase from the
// start of a hang, which applies when the city is back. --control omits the hang and the other actions.
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { PlayCity, SHOP_TABLES } from "../../harness/pages.js";

const city = await PlayCity.start(SHOP_TABLES);
const player = await city.openGuestPage("ada");
const { page } = player;
const listPendingActions = () => page.locator("#pending li:visible").allTextContents();
await player.waitForText("#contents", "Buy $20");
if (IS_CONTROL) {
  await player.repeatUntilSent(() => player.pressKey("1"));
} else {
  await player.waitForResults();
  // With its clock stopped, the page stays in the interval before it detects the hang.
  await page.evaluate(() => {
    const stopTime = performance.now();
    performance.now = () => stopTime;
  });
  const nodeProcessId = city.findProcess("simulate");
  process.kill(nodeProcessId, "SIGSTOP");
  try {
    for (const key of ["1", "1", "3"]) await player.pressKey(key);
    await player.submitChat("Hello");
    await page.evaluate(() => delete performance.now);
    await player.waitForText("#notice", "not responding");
    expectEqual("the pending actions", await listPendingActions(), ["Pending: Buy Watch", "Pending: Buy Radio", "Pending: Hello"]);
  } finally {
    process.kill(nodeProcessId, "SIGCONT");
  }
  await player.waitForText("#messages", "Hello");
  expectEqual("the chat message", await page.locator("#messages li", { hasText: "Hello" }).textContent(), "You: Hello");
}
await player.waitForResults();
expectEqual("the balance", await player.readBalance(), IS_CONTROL ? 480 : 421);
expectEqual("the pending actions after their results", await listPendingActions(), []);
