// At 640 px and below, the play page's cards and hints cover each other. A long list moves its rows under the
// pointer when another card opens or closes. --control uses only a large viewport.
import { IS_CONTROL, expectEqual, findObject, requireOk } from "../../harness/index.js";
import { PlayCity, SHOP_TABLES } from "../../harness/pages.js";

const VIEWPORT_SIZES = [[1280, 720], [900, 600], [760, 600], [640, 800], [640, 360], [560, 640], [360, 640]];

// Runs in the page.
function listLayoutFaults() {
  const { document, innerWidth, innerHeight } = globalThis;
  const elements = [...document.querySelectorAll(".card, #hints, #toasts")].filter((element) => element.offsetHeight > 0);
  return elements.flatMap((element, index) => {
    const box = element.getBoundingClientRect();
    const faults = elements.slice(0, index).filter((other) => {
      const { left, right, top, bottom } = other.getBoundingClientRect();
      return left < box.right && box.left < right && top < box.bottom && box.top < bottom;
    }).map((other) => `#${element.id} overlaps #${other.id}`);
    if (box.left < 0 || box.top < 0 || box.right > innerWidth || box.bottom > innerHeight) faults.push(`#${element.id} leaves the viewport`);
    if (element.scrollWidth > element.clientWidth) faults.push(`#${element.id} is narrower than its contents`);
    if (element.querySelector(".items button")?.getBoundingClientRect().bottom > box.bottom) faults.push(`#${element.id} clips its first button`);
    return faults;
  });
}

const city = await PlayCity.start(SHOP_TABLES,
  'nimbara.define_action("fill_inventory", function(player) for _ = 1, 30 do nimbara.mint_item(player, "radio") end end)');
const [player, offerer] = await Promise.all([city.openGuestPage("ada"), city.connectClient("bob")]);
const { page } = player;
const recipient = await findObject(offerer, "player_character");
await player.sendCommand("/fill_inventory");
await player.waitForText("#items", "Radio");
await player.waitForText("#contents", "Buy $20");
for (const [width, height] of VIEWPORT_SIZES.slice(0, IS_CONTROL ? 1 : undefined)) {
  await page.setViewportSize({ width, height });
  await requireOk(offerer.actions.offerTrade(recipient, { cash: 1 }, {}));
  await player.waitForText("#hints", "Accept");
  expectEqual(`the layout faults at ${width} × ${height}`, await page.evaluate(listLayoutFaults), []);
}

if (!IS_CONTROL) {
  const lastRow = page.locator("#items li").last();
  await lastRow.hover();
  const initialBox = await lastRow.boundingBox();
  await player.sendCommand("/travel x=90 y=50");
  await page.locator("#holder").waitFor({ state: "hidden" });
  expectEqual("the hovered row's box after the shop's card has closed", await lastRow.boundingBox(), initialBox);

  await page.locator("#inventory").evaluate((card) => card.scrollTo(0, 0));
  await page.locator("#chat-input").hover();
  await page.locator("#items li").nth(4).hover();
  await player.sendCommand("/travel x=50 y=50");
  await page.locator("#holder").waitFor();
  await player.waitForResults();
  expectEqual("the hovered card after the shop's card has opened", await page.locator(".card:hover").getAttribute("id"), "inventory");
}
