// The play page moves its rows between the two clicks of a double click on Buy, so that the second buys another
// item. The variants use the other buttons. --control clicks once.
// Variants: --use-up --sell --decline
import { IS_CONTROL, expectEqual, findObject, hasOption, requireOk, waitUntil } from "../../harness/index.js";
import { ITEM_TYPES, PlayCity, SHOP_TABLES } from "../../harness/pages.js";

const label = ["Use up", "Sell", "Decline"].find((name) => hasOption(`--${name.toLowerCase().replace(" ", "-")}`)) ?? "Buy";
const city = await PlayCity.start(SHOP_TABLES);
const player = await city.openGuestPage("ada");
for (const type of ITEM_TYPES) await player.sendCommand(`/mint type=${type}`);
await player.waitForText("#items", ITEM_TYPES.at(-1));
if (label === "Decline") {
  const offerer = await city.connectClient("bob");
  const recipient = await findObject(offerer, "player_character");
  await Promise.all([1, 2, 3, 4].map((cash) => requireOk(offerer.actions.offerTrade(recipient, { cash }, {}))));
}
const buttons = player.page.getByRole("button", { name: label });
await waitUntil(`4 rows have the button ${label}`, async () => (await buttons.count()) === 4);
await buttons.nth(1).hover();
for (let clickCount = 1; clickCount <= (IS_CONTROL ? 1 : 2); ++clickCount) {
  await player.repeatUntilSent(async () => {
    await player.page.mouse.down({ clickCount });
    await player.page.mouse.up({ clickCount });
  });
  await waitUntil("the clicked row is removed", async () => (await buttons.count()) < 4);
}
await player.waitForResults();
expectEqual("the number of remaining rows", await buttons.count(), 3);
