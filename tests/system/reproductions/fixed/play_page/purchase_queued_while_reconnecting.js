// In the first 1.5 s of an outage the play page shows "reconnecting", but queues a purchase, which is charged
// after the outage. --control clicks once the page shows "not responding".
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { PlayCity, SHOP_TABLES } from "../../harness/pages.js";

const city = await PlayCity.start(SHOP_TABLES);
const player = await city.openGuestPage("ada");
for (let trial = 0; trial < (IS_CONTROL ? 1 : 30); ++trial) {
  await player.waitForText("#gateway", "standby");
  await player.waitForText("#contents", "Buy $20");
  city.killGateways();
  await player.page.waitForFunction((text) => {
    const { document } = globalThis;
    if (!document.body.textContent.includes(text)) return false;
    document.querySelector("#contents button").click();
    return true;
  }, IS_CONTROL ? "not responding" : "reconnecting");
  city.restartGateways();
  await player.waitForResults();
  expectEqual("the balance", await player.page.textContent("#balance"), "$500");
}
