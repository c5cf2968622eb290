// The play page answers "done" to /leave with a misspelled channel, and the player remains a member.
// --control spells the name correctly.
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start("[channels.radio]\nis_open = true");
const player = await city.openGuestPage("ada");
await player.sendCommand("/join radio");
expectEqual("whether /leave reports success", (await player.sendCommand(`/leave ${IS_CONTROL ? "radio" : "raido"}`)) === "/leave: done", IS_CONTROL);
