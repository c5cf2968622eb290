// The play page's key K, pressed during an outage, kills a node after the outage. --control omits the outage,
// and expects the kill.
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start();
const player = await city.openGuestPage("ada");
if (!IS_CONTROL) {
  city.killGateways();
  await player.waitForText("#notice", "not responding");
}
await player.pressKey("k");
city.restartGateways();
await player.page.locator("#kill:enabled").waitFor();
expectEqual("whether a node was killed", (await player.page.textContent("#failover")).includes("Killed"), IS_CONTROL);
