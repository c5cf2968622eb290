// The play page keeps the rows of removed items for as long as a later item remains. After 200 removals it shows only
// "Gone" rows, and no remaining item has a button or a key. --control removes 5 items.
import { IS_CONTROL, expectEqual, findObject, pollCondition, requireOk, waitUntil } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start(`[types.stone]\nkind = "item"
[placements.stash]\ntype = "container"\nposition_m = [51, 50]\nitems = [${Array(210).fill('{ type = "stone" }')}]`);
const [player, other] = await Promise.all([city.openGuestPage("ada"), city.connectClient("bob")]);
await player.waitForText("#contents", "and 10 more");
const stash = await findObject(other, "container");
other.inspect(stash);
const items = await waitUntil("bob sees the contents", () => other.inspection?.contents.length === 210 && other.inspection.contents);
await Promise.all(items.slice(0, IS_CONTROL ? 5 : 200).map((item) => requireOk(other.actions.take(stash, item))));
await player.waitForResults();
expectEqual("whether a remaining item has a button within 15 s", await pollCondition(() => player.page.locator("#contents button").count(), 15_000), true);
