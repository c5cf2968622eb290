// With a trunk open, the play page shows another vehicle's trunk as soon as that is nearer. In --control it stays farther.
import { IS_CONTROL, expectEqual, pollCondition } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start(`[placements]
van = { type = "vehicle", name = "Van", position_m = [50, 51] }
taxi = { type = "vehicle", name = "Taxi", position_m = [54, 51] }`);
const player = await city.openGuestPage("ada");
await player.waitForText("#hints", "Trunk");
await player.pressKey("r");
await player.waitForText("#holder h2", "Van");
await player.sendCommand(`/travel x=${IS_CONTROL ? 51 : 54} y=50`);
await player.waitForText("#position", IS_CONTROL ? "51, 50" : "54, 50");
expectEqual("whether the taxi's trunk is shown", await pollCondition(() => player.page.locator("#holder h2", { hasText: "Taxi" }).isVisible(), IS_CONTROL ? 2000 : 20_000), false);
