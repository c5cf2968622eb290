// The play page clips a stack's quantity together with its long name. --control has a short name.
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start(`[types.pizza]\nkind = "item"\nmax_stack_size = 20\nname = "Pizza${IS_CONTROL ? "" : " with mushrooms, artichokes and black olives"}"`);
const player = await city.openGuestPage("ada");
await player.sendCommand("/mint type=pizza quantity=12");
const isQuantityVisible = await player.page.locator("#items").getByText("×12").evaluate((element) =>
  new Promise((resolve) => new globalThis.IntersectionObserver(([entry]) => resolve(entry.isIntersecting)).observe(element)));
expectEqual("whether the quantity is visible", isQuantityVisible, true);
