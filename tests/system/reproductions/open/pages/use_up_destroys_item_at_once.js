// One click on "Use up" destroys an item that has no use. --control omits the click.
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { PlayCity, SHOP_TABLES } from "../../harness/pages.js";

const city = await PlayCity.start(SHOP_TABLES, 'nimbara.define_action("count", function(player) return #player.items end)');
const player = await city.openGuestPage("ada");
await player.sendCommand("/mint type=guitar");
await player.waitForText("#items", "guitar");
const button = player.page.getByRole("button", { name: "Use up" });
if (!IS_CONTROL && (await button.count()) > 0) await player.repeatUntilSent(() => button.click());
expectEqual("the count of items", await player.sendCommand("/count"), "/count: 1");
