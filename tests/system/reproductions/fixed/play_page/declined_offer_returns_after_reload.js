// The play page shows a declined offer again after a reload. --control omits the reload.
import { IS_CONTROL, expectEqual, findObject, requireOk } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start();
const [player, offerer] = await Promise.all([city.openGuestPage("ada"), city.connectClient("bob")]);
const recipient = await findObject(offerer, "player_character");
for (let trial = 0; trial < 3; ++trial) { // An offer may expire during a slow reload.
  await requireOk(offerer.actions.offerTrade(recipient, { cash: 1 }, {}));
  await player.clickButton("#offers", "$1", "Decline");
  if (!IS_CONTROL) await player.page.reload();
  await player.waitForText("#hints", "Walk");
  await player.waitForResults();
  expectEqual("the number of shown offers", await player.page.locator("#offers li").count(), 0);
}
