// The play page says "Not permitted" for a channel that the world does not define.
import { expectEqual } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const player = await (await PlayCity.start()).openGuestPage("ada");
await player.sendCommand("/join missing");
const message = await player.page.locator("#messages .failure", { hasText: "/join" }).textContent();
expectEqual("the message", message, "/join missing: No open channel has this name");
