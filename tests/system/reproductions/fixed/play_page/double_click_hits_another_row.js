// The play page moves its rows between the two clicks of a double click on Buy, so that the second buys another
// item. The variants use the other buttons. --control clicks once.
// Variants: --use-up --sell --decline
import { IS_CONTROL, expectEqual, hasOption, waitUntil } from "../../harness/index.js";
import { hoverSecondOfFourRows } from "../../harness/pages.js";

const label = ["Use up", "Sell", "Decline"].find((name) => hasOption(`--${name.toLowerCase().replace(" ", "-")}`)) ?? "Buy";
const { player, buttons } = await hoverSecondOfFourRows(label);
for (let clickCount = 1; clickCount <= (IS_CONTROL ? 1 : 2); ++clickCount) {
  await player.repeatUntilSent(async () => {
    await player.page.mouse.down({ clickCount });
    await player.page.mouse.up({ clickCount });
  });
  await waitUntil("the clicked row is removed", async () => (await buttons.count()) < 4);
}
await player.waitForResults();
expectEqual("the number of remaining rows", await buttons.count(), 3);
