// The play page shows no message for a hit, asks to "destroy" a bandage, answers an early respawn with "Rate limited",
// and sends a clicked object that is out of reach with a command that takes no target.
import { expectEqual, findObject, requireOk } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start(`[types]
bandage = { kind = "item", healing = 30 }
club = { kind = "item", weapon_damage = 50, attack_interval_ms = 50 }
[placements]
safe = { type = "container", position_m = [50, 51], lock_name = "safe", is_locked = true }`);
const player = await city.openGuestPage("ada");
expectEqual("a command beside a locked object", await player.sendCommand("/ping"), "/ping: done");

const bob = await city.connectClient("bob");
const { detail: club } = await requireOk(bob.actions.call("mint", { type: "club" }));
const ada = await findObject(bob, "player_character");
await player.sendCommand("/mint type=bandage");
await requireOk(bob.actions.attack(ada, club));
await player.waitForText("#toasts", "You lost 50 health");
await player.repeatUntilSent(() => player.clickButton("#items", "Bandage", "Use"));
await player.page.locator("#health[value='80']").waitFor();
while (ada.health > 0) await bob.actions.attack(ada, club);
await player.waitForText("#hints", /Respawn in \d+ s/);
await player.repeatUntilSent(() => player.pressKey("r"));
await player.waitForText("#toasts", "Respawn: Possible only 30 s after you went down");
