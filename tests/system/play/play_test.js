// web/play in Chromium, against `nimbara up`. NIMBARA_SCREENSHOT names a file for docs/play.png.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { EXECUTABLE, waitUntil } from "../typescript/local_city.js";
import { PlayerPage, runInCity } from "./player_page.js";

const MARKUP = '<img src=x onerror="throw 1"> é';
const SCREENSHOT_PATH = process.env.NIMBARA_SCREENSHOT;

async function saveScreenshot(player) {
  await player.turnCamera(0.3);
  await player.page.mouse.wheel(0, 450);
  await player.waitForFrames(4);
  await player.submitChat("Race you to the roof");
  await player.waitForFrames(2);
  await player.page.screenshot({ path: SCREENSHOT_PATH });
}

await test("a newcomer plays in the demo city", () => {
  const initOptions = ["--demo", "--simulation-node-count", "3"];
  const upOptions = ["--bots", SCREENSHOT_PATH ? "300" : "100"];
  return runInCity({ initOptions, upOptions }, async (city, browser) => {
    const screenshotOptions = SCREENSHOT_PATH && { viewport: { width: 1440, height: 860 } };
    const player = await new PlayerPage().open(browser, city, "ada", screenshotOptions, SCREENSHOT_PATH && "&quality=high");
    await player.waitForText("#balance", "$500");
    await player.waitForOwnFigure();

    await player.walkTo(843, 1186);
    await player.waitForText("#hints", "Open: Garden gate");
    await player.pressKey("e");
    await player.waitForText("#hints", "Close: Garden gate");

    await player.walkTo(853, 1186);
    for (const name of ["Pizza", "Sunglasses", "Coffee"]) {
      await player.page.locator("#contents li", { hasText: name }).getByRole("button").click();
      await player.waitForText("#items", name);
    }
    await player.waitForText("#balance", "$463");

    await player.pressKey("k");
    await player.waitForText("#failover", /Nothing lost: 3 items and \$463|Changed meanwhile/);
    const report = await player.page.textContent("#failover");
    const [, killed, successor] = report.match(/Killed (\S+) with SIGKILL(\S+) took over/);
    assert.ok(city.output.includes(`${killed} ended by signal 9`), city.output);
    assert.match(successor, /^simulation-\d$/);
    for (const name of ["Pizza", "Sunglasses", "Coffee"]) await player.waitForText("#items", name);

    await player.submitChat("/dice");
    await player.waitForText("#messages", /You \* rolls a [1-6]/);
    await player.submitChat("Still here, and so is my pizza");
    await player.waitForText("#messages", "You: Still here");
    await player.waitForText("#messages b", /^(?!You)/);
    if (SCREENSHOT_PATH) return saveScreenshot(player);

    await player.walkTo(850, 1160);
    const trade = async () => {
      await player.pressKey("t");
      return (await player.page.textContent("#balance")) !== "$463";
    };
    await waitUntil("a bot has paid for an item", trade, 300_000);

    await player.walkTo(847, 1193);
    await player.waitForText("#hints", "Get in");
    await player.pressKey("f");
    await player.waitForText("#hints", "Drive");
    await player.holdKeyUntil("w", (x) => x > 875);
    await player.pressKey("f");
    await player.waitForText("#hints", "Walk");
    assert.deepEqual(player.errors, []);
  });
});

await test("every key and command of docs/guides/play.md works in the demo city", () => {
  const options = { initOptions: ["--demo", "--simulation-node-count", "1"], upOptions: ["--bots", "0"] };
  return runInCity(options, async (city, browser) => {
    const ada = await new PlayerPage().open(browser, city, "ada");
    const bob = await new PlayerPage().open(browser, city, "bob");
    await ada.runCommand("/help", "/join CHANNEL");
    await ada.runCommand("/dice", /\/dice: [1-6]/);
    await ada.runCommand("/me waves", "You * waves");
    await bob.waitForText("#messages", "ada * waves");
    for (const player of [ada, bob]) await player.runCommand("/join radio", "/join: done");
    await ada.runCommand("/to radio Over", "[radio] You: Over");
    await bob.waitForText("#messages", "[radio] ada: Over");
    await ada.runCommand("/leave radio", "/leave: done");
    await ada.runCommand("/to radio Out", "Not a member");
    await ada.runCommand('/echo amount=5 note="for you"', "Amount: 5, Note: for you");
    await ada.runCommand("/echo 5 word true #12", "5, word, yes, #12");
    await ada.runCommand('/echo {"items": [1, 2]}', "Items: 1, 2");

    await ada.walkTo(853, 1186);
    await ada.waitForText("#contents", "Pizza");
    for (const [key, name] of [["1", "Coffee"], ["2", "Pizza"]]) {
      await ada.pressKey(key);
      await ada.waitForText("#items", name);
    }
    await ada.walkTo(844, 1185); // Out of the shop's reach.
    await ada.waitForText("#hints", "Offer Coffee to bob");
    await ada.pressKey("t");
    await ada.waitForText("#toasts", "Offered Coffee");
    await ada.clickButton("#items", "Pizza", "Offer");
    await bob.waitForText("#offers", "ada: Pizza for $9");
    await bob.waitForText("#hints", "Accept from ada: Coffee for $3");
    await bob.pressKey("y");
    await bob.waitForText("#items", "Coffee");

    await ada.walkTo(847, 1193);
    await ada.waitForText("#hints", "Trunk");
    await ada.pressKey("r");
    await ada.clickButton("#items", "Pizza", "Store");
    await ada.waitForText("#contents", "Pizza");
    await ada.pressKey("1");
    await ada.waitForText("#items", "Pizza");

    await ada.page.keyboard.down("Shift");
    await ada.holdKeyUntil("ArrowDown", (_, y) => y < 1190);
    await ada.page.keyboard.up("Shift");
    const { width, height } = bob.page.viewportSize();
    await bob.page.mouse.move(width / 2, height / 2);
    await bob.page.mouse.wheel(0, -500);
    await bob.page.mouse.click(width / 2, height / 2);
    await bob.runCommand("/echo", "Target: bob");

    await bob.page.locator("#trade").waitFor({ state: "hidden" }); // The pizza's offer expires.
    assert.deepEqual([...ada.errors, ...bob.errors], []);
  });
});

await test("a key survives its use, an outage queues no purchase, and the map follows an edit", () => {
  return runInCity({ initOptions: ["--simulation-node-count", "1"] }, async (city, browser) => {
    const player = await new PlayerPage().open(browser, city, "ada");
    await player.walkTo(191, 212);
    await player.clickButton("#contents", "key", "Buy");
    await player.waitForText("#items", "key");

    const balance = await player.page.textContent("#balance");
    const nodeProcessId = city.findProcess("simulate");
    process.kill(nodeProcessId, "SIGSTOP");
    try {
      await player.waitForText("#notice", "not responding");
      await player.clickButton("#contents", "Sandwich", "Buy");
      await player.waitForText("#toasts", "Not sent");
    } finally {
      process.kill(nodeProcessId, "SIGCONT");
    }
    await player.page.locator("#notice").waitFor({ state: "hidden" });

    await player.walkTo(219, 212);
    await player.clickButton("#items", "key", "Use");
    await player.waitForText("#hints", /LLock/);
    assert.match(await player.page.textContent("#items"), /key/);
    assert.equal(await player.page.textContent("#balance"), balance);
    for (const hint of [/LUnlock/, /LLock/]) {
      await player.pressKey("l");
      await player.waitForText("#hints", hint);
    }
    await player.pressKey("e");
    await player.waitForText("#hints", "Enter: Street");

    const map = await browser.newPage();
    map.on("pageerror", (error) => player.errors.push(error.message));
    const countBuildings = async () => (await (await map.waitForResponse("**/world")).json()).buildings.length;
    const [buildingCount] = await Promise.all([countBuildings(), map.goto(new URL("/", player.page.url()).href)]);
    const editedCount = countBuildings();
    fs.appendFileSync(path.join(city.directory, "world/map.toml"), "[[buildings]]\narea_m = [1, 1, 9, 9]\nheight_m = 5\n");
    assert.equal(await editedCount, buildingCount + 1);
    assert.deepEqual(player.errors, []);
  });
});

// The chat shows the number 5 and the text "5" alike, so a client script records the results.
await test("a command's arguments reach the action with their types", () =>
  runInCity({ initOptions: ["--simulation-node-count", "1"], upOptions: ["--no-console"] }, async (city, browser) => {
    fs.writeFileSync(`${city.directory}/scripts/echo.lua`, 'nimbara.define_action("echo", function(_, arguments) return arguments end)');
    assert.ok(await city.waitForOutput("Version 2 is in effect"));
    fs.mkdirSync(`${city.directory}/client`);
    fs.writeFileSync(`${city.directory}/client/results.js`, `export default (game) => {
      globalThis.details = [];
      game.on("result", ({ detail }) => globalThis.details.push(detail));
    };`);
    const player = await new PlayerPage().open(browser, city, "ada");
    await player.page.waitForFunction(() => globalThis.details);
    await player.runCommand('/echo amount=5 note="for you"', "Note: for you");
    await player.runCommand('/echo 5 "5" word true #12', "word");
    await player.runCommand('/echo {"items": [1, 2]}', "Items");
    assert.deepEqual(await player.page.evaluate(() => globalThis.details), [{ amount: 5, note: "for you" }, [5, "5", "word", true, 12n], { items: [1, 2] }]);
  }));

await test("two players share the starter world", () => {
  const initOptions = ["--simulation-node-count", "1"];
  return runInCity({ initOptions }, async (city, browser) => {
    const first = await new PlayerPage().open(browser, city, "first");
    const second = await new PlayerPage().open(browser, city, "second");
    await first.runCommand(MARKUP, MARKUP);
    await second.waitForText("#messages", MARKUP);
    assert.equal(await second.page.locator("#messages img").count(), 0);

    await first.submitChat("/buy_coffee");
    await first.waitForText("#messages", "/buy_coffee: 1");
    await first.waitForText("#fields", "Coffees1");
    await first.submitChat("/no_such_action");
    await first.waitForText("#messages", "Unknown action");

    await first.waitForText("#hints", "Offer Coffee");
    await first.pressKey("t");
    await second.waitForText("#hints", "Accept from first: Coffee for $3");
    await second.pressKey("y");
    await second.waitForText("#items", "Coffee");
    await first.waitForText("#balance", "$501");

    await second.pressKey("k");
    await second.waitForText("#failover", "Nothing lost: 1 item and $497");
    assert.deepEqual([...first.errors, ...second.errors], []);
  });
});

await test("a guest chooses among its characters, and waits in the queue of a full city", () => {
  const world = "bounds_m = [0, 0, 99, 99]\nspawn_points = [{ position_m = [50, 50] }]\nplayers = { max_character_count = 2, max_player_count = 1 }\n";
  const prepareFiles = (directory) => fs.writeFileSync(path.join(directory, "world.toml"), world);
  return runInCity({ prepareFiles, initOptions: ["--simulation-node-count", "1"] }, async (city, browser) => {
    const createCharacter = async ({ page }, name) => {
      await page.fill("#character-name", name);
      await page.getByRole("button", { name: "Create" }).click();
    };
    const ada = await new PlayerPage().loadPage(browser, city, "ada");
    await createCharacter(ada, "x".repeat(1000));
    await ada.waitForText("#character-error", "name");
    await createCharacter(ada, "Kim");
    await ada.waitForText("#hints", "Walk");
    await ada.page.reload();
    await createCharacter(ada, MARKUP);
    await ada.waitForText("#hints", "Walk");
    await ada.walkTo(50, 56);
    await ada.runCommand("/me arrives", "arrives");
    await ada.page.reload();
    await ada.waitForText("#characters", "Kim");
    assert.equal(await ada.page.isVisible("#character-form"), false);
    await ada.clickButton("#characters", MARKUP, "Play");
    await ada.waitForText("#position", /50, 5[4-7]/);

    const bob = await new PlayerPage().loadPage(browser, city, "bob");
    await createCharacter(bob, "Lou");
    await bob.waitForText("#notice", "You are number 1 of 1 in the queue");
    await ada.page.goto("about:blank");
    await bob.waitForText("#hints", "Walk");
    assert.deepEqual([...ada.errors, ...bob.errors], []);
  });
});

await test("only the page of `nimbara up` gets a guest token", () => {
  return runInCity({ initOptions: ["--simulation-node-count", "1"] }, async (city) => {
    const requestToken = async (url, origin = new URL(url).origin) => {
      const response = await fetch(new URL("/play/guest?name=ada", url), {
        method: "POST",
        headers: { origin },
      });
      return response.status;
    };
    const playUrl = city.output.match(/^Play: (.*)$/m)[1];
    assert.equal(await requestToken(playUrl), 200);
    assert.equal(await requestToken(playUrl, "http://other.example"), 403);

    const map = spawn(EXECUTABLE, ["map", city.directory, "--listen", "127.0.0.1:0"]);
    try {
      const mapUrl = String((await once(map.stdout, "data"))[0]).match(/http:\S+/)[0];
      assert.equal(await requestToken(mapUrl), 405);
      assert.equal((await fetch(new URL("/play/", mapUrl))).status, 404);
    } finally {
      map.kill();
    }
  });
});
