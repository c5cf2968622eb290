// A click on Buy is lost if another player buys between its press and its release. --control omits that purchase.
import { IS_CONTROL, expectEqual, findObject, requireOk, waitUntil } from "../../harness/index.js";
import { PlayCity, SHOP_TABLES } from "../../harness/pages.js";

const city = await PlayCity.start(SHOP_TABLES);
const [player, other] = await Promise.all([city.openGuestPage("ada"), city.connectClient("bob")]);
const shop = await findObject(other, "shop");
other.inspect(shop);
const radio = await waitUntil("bob sees the stock", () => other.inspection?.contents.find(({ typeName }) => typeName === "radio"));
const buttons = player.page.getByRole("button", { name: "Buy" });
await player.page.locator("#contents li", { hasText: "watch" }).getByRole("button").hover();
await player.page.mouse.down();
if (!IS_CONTROL) {
  await requireOk(other.actions.buy(shop, radio));
  await waitUntil("the radio is sold", async () => (await buttons.count()) === 3);
}
await player.page.evaluate(() => globalThis.addEventListener("click", ({ target }) => (globalThis.clickedText = target.textContent)));
await player.page.mouse.up();
expectEqual("the target of the click", await player.page.evaluate(() => globalThis.clickedText), "Buy $20");
