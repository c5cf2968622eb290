// The play page loses the query of /play?name=ada, ignores letter keys in a Russian layout, and buys on the German
// layout's slash. Space repeats a click, and Enter on a focused button opens the chat. --control uses a US layout only.
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start(`[types.tea]\nkind = "item"\nprice = 1\nmax_stack_size = 50
[types.stone]\nkind = "item"\nprice = 10
[placements.gate]\ntype = "door"\nposition_m = [50, 52]
[placements.shop]\ntype = "shop"\nposition_m = [51, 50]
items = [{ type = "tea", quantity = 50 }, ${Array(8).fill('{ type = "stone" }')}]`);
const player = await city.openGuestPage("ada");
const { page } = player;
const session = await page.context().newCDPSession(page);

// Playwright's keyboard has only the US layout.
async function pressLayoutKey(code, key) {
  await session.send("Input.dispatchKeyEvent", { type: "keyDown", code, key, text: key });
  await session.send("Input.dispatchKeyEvent", { type: "keyUp", code, key });
}

async function expectEffects(description, sendInput, expected) {
  const initialBalance = await player.readBalance();
  await player.repeatUntilSent(sendInput);
  const isChatOpen = (await page.locator("#chat-input:focus").count()) === 1;
  await page.fill("#chat-input", "");
  await player.pressKey("Escape");
  await player.waitForResults();
  expectEqual(`the effect of ${description}`, { cost: initialBalance - (await player.readBalance()), isChatOpen }, expected);
}

await player.waitForText("#hints", "Open");
await player.waitForText("#contents", "Tea");
await player.repeatUntilSent(() => pressLayoutKey("KeyE", IS_CONTROL ? "e" : "у"));
await player.waitForResults();
expectEqual("whether E opens the door", (await page.textContent("#hints")).includes("Close"), true);

if (!IS_CONTROL) {
  await expectEffects("the German slash", () => pressLayoutKey("Digit7", "/"), { cost: 0, isChatOpen: true });
  await expectEffects("the French key 1", () => pressLayoutKey("Digit1", "&"), { cost: 1, isChatOpen: false });

  const button = page.locator("#contents button").first();
  for (const key of ["Space", "Enter"]) {
    const initialBalance = await player.readBalance();
    await player.repeatUntilSent(() => button.click());
    await player.waitForText("#balance", `$${initialBalance - 1}`);
    await expectEffects(`${key} after a click`, () => player.pressKey(key), { cost: 0, isChatOpen: key === "Enter" });
    await button.focus();
    await expectEffects(`${key} on a focused button`, () => player.pressKey(key), { cost: 1, isChatOpen: false });
  }
  await page.keyboard.down("Enter");
  await button.focus();
  await expectEffects("Enter's auto-repeat", () => player.pressKey("Enter"), { cost: 0, isChatOpen: false });

  await page.locator("#kill").evaluate((killButton) => (killButton.onclick = () => (globalThis.isKillClicked = true)));
  await pressLayoutKey("KeyK", "л");
  expectEqual("whether K clicks the kill button", await page.evaluate(() => globalThis.isKillClicked), true);

  const query = { name: "bob", note: "é &=+%\r\n" };
  await page.goto(new URL(`/play?${new URLSearchParams(query)}`, page.url()).href);
  expectEqual("the query after the redirect", Object.fromEntries(new URL(page.url()).searchParams), query);
}
