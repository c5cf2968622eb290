// On the play page, "Use up" destroyed an item with one click, T offered another item than the first row, results were JSON,
// a passenger was told to drive, errors were the browser's own or outdated, and actions vanished at the end of a session.
import { callAction, expectEqual, findObject, pollCondition, requireOk } from "../../harness/index.js";
import { PlayCity, SHOP_TABLES } from "../../harness/pages.js";

const city = await PlayCity.start(`${SHOP_TABLES}\n[placements.car]\ntype = "vehicle"\nposition_m = [50, 51]`, `
nimbara.define_action("count", function(player) return #player.items end)
nimbara.define_action("list", function() return {entries = {{plate = "PA1"}, {plate = "PA2"}}} end)`);
const player = await city.openGuestPage("ada");
const { page } = player;
const advanceClock = () => page.evaluate(() => {
  const readTime = performance.now.bind(performance);
  performance.now = () => readTime() + 6000;
});

expectEqual("a table in a result", await player.sendCommand("/list"), "/list: Entries:\nPlate: PA1\nPlate: PA2");

for (const type of ["watch", "camera"]) await player.sendCommand(`/mint type=${type}`);
await player.waitForText("#items", "camera");
await player.repeatUntilSent(() => player.clickButton("#items", "watch", "Use up"));
expectEqual("the count of items after a click on Use up", await player.sendCommand("/count"), "/count: 2");
await page.getByRole("button", { name: "Keep" }).click();
expectEqual("the count of items after Keep", await player.sendCommand("/count"), "/count: 2");
await player.repeatUntilSent(async () => {
  await player.clickButton("#items", "watch", "Use up");
  await page.getByRole("button", { name: "Destroy" }).click();
});
await player.waitForResults();
expectEqual("the count of items after Destroy", await player.sendCommand("/count"), "/count: 1");

// The newest item takes the free first row.
await advanceClock();
await player.sendCommand("/mint type=guitar");
const bob = await city.connectClient("bob");
await player.waitForText("#hints", "Offer");
await player.waitForResults();
expectEqual("the first row, and the item of the key T",
  [await page.textContent("#items li .name"), (await page.textContent("#hints")).match(/Offer (\w+)/)[1]], ["Guitar", "Guitar"]);

await requireOk(bob.actions.mount(await findObject(bob, "player_vehicle")));
await player.waitForText("#hints", "Get in");
await player.repeatUntilSent(() => player.pressKey("f"));
await player.waitForText("#hints", "Get out");
expectEqual("whether a passenger is told to drive", (await page.textContent("#hints")).includes("Drive"), false);
await requireOk(bob.actions.dismount());
await player.waitForText("#hints", "Drive");

await page.route("**/kill?*", (route) => route.abort());
await pollCondition(async () => {
  await player.pressKey("k");
  await page.locator("#kill:enabled").waitFor();
  return !(await page.textContent("#failover")).includes("Not sent");
}, 60_000);
expectEqual("the error of an unreachable launcher", await page.textContent("#failover"), "The page can't reach `nimbara up`");

city.killGateways();
await player.waitForText("#notice", "not responding");
await player.pressKey("k");
await player.waitForText("#failover", "Not sent");
city.restartGateways();
await player.waitForResults();
await pollCondition(async () => (await page.textContent("#failover")) === "", 20_000);
expectEqual("the refusal after the outage", await page.textContent("#failover"), "");

// With its clock stopped, the page accepts the chat line, although it can't send it. A second login then ends the session.
await player.waitForResults();
await page.evaluate(() => {
  const stopTime = performance.now();
  performance.now = () => stopTime;
  globalThis.WebSocket.prototype.send = () => {};
});
await player.submitChat("Hello");
await callAction(await city.connectClient("guest:ada"), "ping");
await player.waitForText("#notice", "Reload");
expectEqual("the actions without a result", await page.locator("#prompts li span").allTextContents(),
  ["No result before the session ended: Hello. Check after the next login whether it has run."]);
await page.getByRole("button", { name: "Dismiss" }).click();
expectEqual("the prompts after the dismissal", await page.locator("#prompts li").count(), 0);
