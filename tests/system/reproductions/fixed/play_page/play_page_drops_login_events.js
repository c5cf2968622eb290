// The play page shows no event of its first frame, which has those of on_login. --control emits the event later.
import { IS_CONTROL, expectEqual, pollCondition } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start("", `
local function greet_player(player) nimbara.emit_event("notice", {text = "Welcome"}, {character = player}) end
${IS_CONTROL ? 'nimbara.define_action("greet", greet_player)' : "nimbara.on_login(greet_player)"}`);
const player = await city.openGuestPage("ada");
if (IS_CONTROL) await player.sendCommand("/greet");
expectEqual("whether the chat box shows the event", await pollCondition(() => player.page.locator("#messages").getByText("Welcome").isVisible(), 20_000), true);
