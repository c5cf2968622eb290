// The play page moves its rows under a resting pointer, so that a later click on Buy buys another item. The variants
// use the other buttons. --control clicks once.
// Variants: --use-up --accept
import { IS_CONTROL, expectEqual, hasOption, waitUntil } from "../../harness/index.js";
import { hoverSecondOfFourRows } from "../../harness/pages.js";

const label = ["Use up", "Accept"].find((name) => hasOption(`--${name.toLowerCase().replace(" ", "-")}`)) ?? "Buy";
const { player, buttons } = await hoverSecondOfFourRows(label);
for (let count = 0; count < (IS_CONTROL ? 1 : 2); ++count) {
  await player.repeatUntilSent(async () => {
    await player.page.mouse.down();
    await player.page.mouse.up();
  });
  await waitUntil("the clicked row is removed", async () => (await buttons.count()) < 4);
  await player.waitForResults();
  // Every delay of the page expires.
  await player.page.evaluate(() => {
    const readTime = performance.now.bind(performance);
    performance.now = () => readTime() + 6000;
  });
  await player.waitForResults();
}
expectEqual("the number of remaining rows", await buttons.count(), 3);
