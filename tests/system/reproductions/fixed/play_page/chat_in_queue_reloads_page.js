// In the login queue, Enter in the chat box submits its form. The page reloads without its name, so the player loses the
// position and becomes another guest. In --control the city has room.
import { IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";
import { PlayCity, createPage } from "../../harness/pages.js";

const city = await PlayCity.start(`[players]\nmax_player_count = ${IS_CONTROL ? 2 : 1}`);
await city.connectClient("bob");
const page = await createPage();
await page.goto(`${city.output.match(/^Play: (.*)$/m)[1]}?name=ada`);
await page.getByText(IS_CONTROL ? "Walk" : "in the queue").first().waitFor();
let hasReloaded = false;
page.on("request", (request) => (hasReloaded ||= request.isNavigationRequest()));
for (const input of await page.locator("#chat-input:visible").all()) await input.fill("hello");
await page.keyboard.press("Enter");
await sleep(3000);
expectEqual("whether the page has reloaded", hasReloaded, false);
