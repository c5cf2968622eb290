// The play page does not tell the offerer of a decline. --control omits the decline, and expects no message.
import { IS_CONTROL, expectEqual, findObject, pollCondition, requireOk, waitUntil } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start();
const [player, offerer] = await Promise.all([city.openGuestPage("ada"), city.connectClient("bob")]);
const messages = [];
offerer.on("event", ({ payload }) => messages.push(payload.text));
const recipient = await findObject(offerer, "player_character");
await requireOk(offerer.actions.offerTrade(recipient, { cash: 1 }, {}));
if (!IS_CONTROL) await player.repeatUntilSent(() => player.clickButton("#offers", "$1", "Decline"));

// A decline can't undo a pending acceptance, so it is not reported.
await requireOk(offerer.actions.offerTrade(recipient, { cash: 3 }, {}));
await player.repeatUntilSent(() => player.page.locator("#offers li:not(:has(:disabled))", { hasText: "$3" })
  .evaluate((row) => row.querySelectorAll("button").forEach((button) => button.click())));
await player.waitForText("#balance", "$503");
await player.sendCommand("/ping");
await player.submitChat("Bye");
await waitUntil("the offerer receives the last message", () => messages.includes("Bye"));
const countDeclines = () => messages.filter((text) => text.startsWith("declines the offer of")).length;
expectEqual("the number of reported declines", countDeclines(), IS_CONTROL ? 0 : 1);

await requireOk(offerer.actions.offerTrade(recipient, { cash: 2 }, {}));
await requireOk(offerer.actions.call("travel", { x: 90, y: 50 }));
await player.waitForResults();
messages.length = 0;
await player.repeatUntilSent(() => player.clickButton("#offers", "$2", "Decline"));
expectEqual("whether an offerer 40 m away is told", await pollCondition(() => countDeclines() === 1, 30_000), true);
