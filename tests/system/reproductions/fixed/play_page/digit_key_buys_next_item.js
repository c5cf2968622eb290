// After another player has bought a shop's first item, the play page's key 1 buys the next one, at its price.
// --control omits the other player's purchase.
import { IS_CONTROL, expectAtMost, findObject, requireOk, waitUntil } from "../../harness/index.js";
import { PlayCity, SHOP_TABLES } from "../../harness/pages.js";

const city = await PlayCity.start(SHOP_TABLES);
const [player, competitor] = await Promise.all([city.openGuestPage("ada"), city.connectClient("bob")]);
await player.waitForText("#contents li:first-child", "Buy $20");
if (!IS_CONTROL) {
  const shop = await findObject(competitor, "shop");
  competitor.inspect(shop);
  await requireOk(competitor.actions.buy(shop, await waitUntil("bob sees the watch", () => competitor.inspection?.contents.find(({ price }) => price === 20))));
  await player.page.getByRole("button", { name: "Buy $20" }).waitFor({ state: "detached" });
}
await player.repeatUntilSent(() => player.pressKey("1"));
await player.waitForResults();
expectAtMost("the paid price", 500 - Number((await player.page.textContent("#balance")).slice(1)), 20);
