// In the first 1.5 s of an outage the play page shows "reconnecting", but queues a purchase, which is charged
// after the outage. --control clicks once the page shows "not responding".
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { PlayCity, SHOP_TABLES } from "../../harness/pages.js";

const city = await PlayCity.start(SHOP_TABLES);
const player = await city.openGuestPage("ada");
// On a busy machine, a click can miss those 1.5 s.
let earlyClickCount = 0;
for (let trial = 0; trial < (IS_CONTROL ? 1 : 30) && earlyClickCount < 3; ++trial) {
  await player.waitForText("#gateway", "standby");
  await player.waitForText("#contents", "Buy $20");
  const killTime = performance.now();
  city.killGateways();
  await player.page.waitForFunction((text) => {
    const { document } = globalThis;
    if (!document.body.textContent.includes(text)) return false;
    document.querySelector("#contents button").click();
    return true;
  }, IS_CONTROL ? "not responding" : "reconnecting");
  if (performance.now() - killTime < 1000) ++earlyClickCount;
  city.restartGateways();
  await player.waitForResults();
  expectEqual("the balance", await player.page.textContent("#balance"), "$500");
}
