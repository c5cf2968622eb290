// The play page moves its rows under a resting pointer, so that a later click on Buy buys another item. The variants
// use the other buttons. --control clicks once.
// Variants: --use-up --accept
import { IS_CONTROL, expectEqual, findObject, hasOption, requireOk, waitUntil } from "../../harness/index.js";
import { ITEM_TYPES, PlayCity, SHOP_TABLES } from "../../harness/pages.js";

const label = ["Use up", "Accept"].find((name) => hasOption(`--${name.toLowerCase().replace(" ", "-")}`)) ?? "Buy";
const city = await PlayCity.start(SHOP_TABLES);
const player = await city.openGuestPage("ada");
for (const type of ITEM_TYPES) await player.sendCommand(`/mint type=${type}`);
await player.waitForText("#items", ITEM_TYPES.at(-1));
if (label === "Accept") {
  const offerer = await city.connectClient("bob");
  const recipient = await findObject(offerer, "player_character");
  await Promise.all([1, 2, 3, 4].map((cash) => requireOk(offerer.actions.offerTrade(recipient, { cash }, {}))));
}
const buttons = player.page.getByRole("button", { name: label });
await waitUntil(`4 rows have the button ${label}`, async () => (await buttons.count()) === 4);
await buttons.nth(1).hover();
for (let count = 0; count < (IS_CONTROL ? 1 : 2); ++count) {
  await player.repeatUntilSent(async () => {
    await player.page.mouse.down();
    await player.page.mouse.up();
  });
  await waitUntil("the clicked row is removed", async () => (await buttons.count()) < 4);
  await player.waitForResults();
  // Every delay of the page expires.
  await player.page.evaluate(() => {
    const readTime = performance.now.bind(performance);
    performance.now = () => readTime() + 6000;
  });
  await player.waitForResults();
}
expectEqual("the number of remaining rows", await buttons.count(), 3);
