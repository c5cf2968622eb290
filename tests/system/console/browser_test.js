// web/console in Chromium. NIMBARA_SCREENSHOT names a directory for one picture of each page.
import assert from "node:assert/strict";
import { test } from "node:test";
import { sleep } from "../../audit/support.js";
import { launchBrowser } from "../play/player_page.js";
import { runInCity, waitUntil } from "./console_city.js";

const MARKUP_NAME = '<img src=x onerror="throw 1">é';
const MARKUP_CHAT = "<script>throw 2</script><b>bold</b>";
const TIMEOUT_MS = 120_000;

class ConsolePage {
  errors = [];

  // Pages with the same `profile` are tabs of one browser.
  async open(browser, url, profile) {
    this.profile = profile ?? (await browser.newContext({ viewport: { width: 1440, height: 860 } }));
    this.page = await this.profile.newPage();
    this.page.setDefaultTimeout(TIMEOUT_MS);
    this.page.on("pageerror", (error) => this.errors.push(error.message));
    this.page.on("console", (message) => message.text().includes("Content Security Policy") && this.errors.push(message.text()));
    await this.page.goto(url);
    return this;
  }

  find(selector, text) {
    return this.page.locator(selector, { hasText: text }).first();
  }

  async expectText(selector, text) {
    await this.find(selector, text).waitFor();
    assert.equal(await this.page.locator("main img, main script, dialog img, #toasts img").count(), 0);
    assert.deepEqual(this.errors, []);
  }

  async openObject(text, name = text) {
    await this.page.locator("dialog").waitFor({ state: "detached" });
    await this.page.fill("#search input", text);
    await this.page.press("#search input", "Enter");
    await this.expectText("main h1", `Search: ${text}`);
    await this.find("td a", name).click();
    await this.expectText("h2", "Inventory");
  }

  async confirmDialog(button, values = {}) {
    await button.click();
    for (const [name, value] of Object.entries(values)) await this.page.fill(`dialog [name=${name}]`, value);
    await this.saveScreenshot("dialog");
    await this.find("dialog button", "Confirm").click();
  }

  readCanvas() {
    return this.page.locator("canvas").evaluate(async (canvas) => {
      for (let count = 0; count < 2; ++count) await new Promise(globalThis.requestAnimationFrame);
      return canvas.toDataURL();
    });
  }

  async saveScreenshot(name) {
    if (process.env.NIMBARA_SCREENSHOT) await this.page.screenshot({ path: `${process.env.NIMBARA_SCREENSHOT}/${name}.png` });
  }
}

// Ada and Bob each store 2 sandwiches, the suspect takes 2, and Ada takes her 2.
async function testSharedStash(context, city, staff, [ada, suspect]) {
  const bob = await city.connectPlayer("bob");
  const { object } = await city.runOperation("spawn", { type: "container", name: "Locker", x: ada.location.x, y: ada.location.y });
  const stash = BigInt(object);
  const findSandwiches = (player) => waitUntil("the player has sandwiches", () => player.privateState.inventory.find(({ typeName }) => typeName === "sandwich"));
  async function storeSandwiches(account, player) {
    await city.runOperation("mint", { account, type: "sandwich", quantity: 2, reason: "a test" });
    const stack = await findSandwiches(player);
    assert.ok((await player.actions.store(stash, stack, 2)).isOk);
    return stack;
  }

  await context.test("a depositor's history has each withdrawal from its stash, with the totals", async () => {
    const stack = await storeSandwiches("ada", ada);
    await storeSandwiches("bob", bob);
    for (const player of [suspect, ada]) assert.ok((await player.actions.take(stash, stack, 2)).isOk);
    await staff.openObject("bob");
    await staff.expectText("tr", /from Locker to ada.*ada stored 2, took 2/);
    await staff.expectText("tr", /from Locker to <img.*é stored 0, took 2.*bob stored 2, took 0/);
    await staff.page.uncheck(".filter input");
    await staff.find("tr", "from Locker to").waitFor({ state: "detached" });
    await staff.page.check(".filter input");
    await staff.find("tr", "from Locker to ada").locator("button").click();
    await staff.expectText("dialog", "has taken no more of these goods from the stash than it has stored");
    assert.equal(await staff.page.locator("dialog [name=source]:checked").count(), 0);
    await staff.find("dialog button", "Cancel").click();
  });

  await context.test("an outdated preview is replaced, and the returned entry is marked", async () => {
    const row = staff.find("tr", `from Locker to ${MARKUP_NAME}`);
    await row.locator("button").click();
    await staff.expectText("dialog .source", `2 x Sandwich from ${MARKUP_NAME}`);
    assert.ok((await suspect.actions.give(bob.self, await findSandwiches(suspect), 1)).isOk);
    await staff.expectText("main tr", `Sandwich from ${MARKUP_NAME} to bob`);
    await staff.page.fill("dialog [name=reason]", "theft");
    await staff.find("dialog button", "Confirm").click();
    await staff.expectText("dialog", "Refused: preview outdated");
    await staff.expectText("dialog .receipts", `Sandwich from ${MARKUP_NAME} to bob`);
    await staff.find("dialog .source", `1 x Sandwich from ${MARKUP_NAME}`).locator("input").check();
    await staff.saveScreenshot("return");
    await staff.find("dialog button", "Confirm").click();
    await staff.expectText("tr", "done: theft");
    await row.locator(".badge", { hasText: "partly returned" }).waitFor();
    assert.equal((await findSandwiches(ada)).quantity, 2);
    await staff.saveScreenshot("returned");
  });

  await context.test("a return by item from a shared stash shows the totals first", async () => {
    const stack = await findSandwiches(ada);
    assert.ok((await ada.actions.store(stash, stack, 2)).isOk);
    await staff.expectText("tr", "ada stored 4");
    await staff.confirmDialog(staff.find("button", "Return goods"), { item: `id:${stack.id}`, quantity: "1", reason: "by item" });
    await staff.expectText("dialog", /ada stored 4, took 2.*Refused: confirmation required/);
    await staff.saveScreenshot("return_by_item");
    await staff.find("dialog button", "Confirm").click();
    await staff.expectText("tr", "done: by item");
  });
}

async function testModerator(context, city, browser) {
  const ada = await city.connectPlayer("ada");
  const suspect = await city.connectPlayer(MARKUP_NAME);
  const staff = await new ConsolePage().open(browser, city.url);

  await context.test("a wrong token is refused, and a right one shows the map", async () => {
    const logIn = async (token) => {
      await staff.page.fill("#login input", token);
      await staff.find("#login button").click();
    };
    await logIn("wrong");
    await staff.expectText("#login", "unknown or revoked");
    await staff.saveScreenshot("login");
    await logIn(` ${city.tokens.moderator} `);
    await staff.expectText("aside dl", "Players online2");
    assert.ok((await suspect.actions.chat(MARKUP_CHAT)).isOk);
    await staff.expectText("aside li", MARKUP_CHAT);
    await staff.page.click("canvas");
    await staff.expectText(".menu", "200, 200");
    await staff.saveScreenshot("map");
  });

  await context.test("a moderator finds a gift in the history and returns the item", async () => {
    const machine = [...ada.objects.values()].find(({ typeName }) => typeName === "coffee_machine");
    assert.ok((await ada.actions.call("buy_coffee", {}, machine)).isOk);
    assert.ok((await ada.actions.give(suspect.self, ada.privateState.inventory[0])).isOk);
    await staff.openObject("IMG", MARKUP_NAME);
    await staff.expectText("h1", MARKUP_NAME);
    await staff.expectText("tr", MARKUP_CHAT);
    await staff.expectText("tr", `Coffee from ada to ${MARKUP_NAME}`);
    assert.equal(await staff.find("button", "Mint").count(), 0, "only an administrator mints");
    await staff.saveScreenshot("player");
    await staff.confirmDialog(staff.find("tr", "Coffee from ada to").locator("button"), { reason: MARKUP_CHAT });
    await waitUntil("ada has the coffee", () => ada.privateState.inventory.length === 1);
    await staff.find("tr a", "Coffee").click();
    await staff.expectText("dl", "Held byada");
  });

  await context.test("units that joined another stack are returned from it", async () => {
    await city.runOperation("mint", { account: MARKUP_NAME, type: "coffee", quantity: 4, reason: "a test" });
    assert.ok((await ada.actions.give(suspect.self, ada.privateState.inventory[0])).isOk);
    const countUnits = (player) => player.privateState.inventory.map(({ quantity }) => quantity).join();
    await waitUntil("the stacks are merged", () => countUnits(suspect) === "5");
    await staff.expectText("tr", "Coffee of ada merged into another stack");
    await staff.confirmDialog(staff.find("tr", "Coffee from ada to").locator("button"), { reason: "a test" });
    await waitUntil("ada has one unit again", () => countUnits(ada) === "1" && countUnits(suspect) === "4");
  });

  await testSharedStash(context, city, staff, [ada, suspect]);

  await context.test("spectating follows the player and shows nearby chat", async () => {
    await staff.openObject("ada");
    await staff.find(".heading a", "Spectate").click();
    await staff.expectText("aside dl", `${ada.location.x}, 200`);
    await city.runOperation("teleport", { object: "ada", x: 200, y: 192 });
    await staff.expectText("aside dl", "200, 192");
    await sleep(1000); // Two samples of the track have the position of the chat.
    assert.ok((await suspect.actions.chat("Nobody")).isOk);
    assert.ok((await ada.actions.chat("Who is watching?")).isOk);
    await staff.expectText("aside li", "Who is watching?");
    await staff.saveScreenshot("spectate");
  });

  await context.test("a history row opens its scene, which scrubs and plays", async () => {
    await staff.openObject("ada");
    await staff.expectText("tr", "$2 from ada to Coffee machine");
    await staff.find("tr", "Who is watching?").locator("a.scene").click();
    await staff.expectText("li.past", "Who is watching?");
    // The speaker is at the center once its movement is recorded, and a click there opens its page.
    await waitUntil("the scene shows ada", async () => {
      await staff.page.click("canvas");
      await staff.page.evaluate(() => new Promise(globalThis.requestAnimationFrame));
      return staff.page.url().endsWith(`object?id=${ada.self.id}`);
    });
    await staff.page.goBack();
    await staff.expectText("li.past", "Who is watching?");
    await staff.saveScreenshot("replay");
    const pictureAtChat = await staff.readCanvas();
    await staff.page.fill("input[type=range]", "0");
    assert.notEqual(await staff.readCanvas(), pictureAtChat);
    assert.equal(await staff.find("li.past", "Who is watching?").count(), 0);
    const countEntries = () => staff.page.locator("aside li").count();
    const entryCount = await countEntries();
    await staff.page.check("aside [type=checkbox]");
    assert.ok((await countEntries()) < entryCount, "the filter hides the suspect's own entries");
    await staff.page.selectOption("select", "10");
    await staff.find(".timeline button", "Play").click();
    await staff.expectText("li.past", "Who is watching?");
  });

  await context.test("an announcement and a ban reach the players, and the log", async () => {
    const announcement = new Promise((resolve) => ada.onEvent("announcement", resolve));
    await staff.confirmDialog(staff.find("header button", "Announce"), { text: MARKUP_CHAT });
    assert.equal((await announcement).text, MARKUP_CHAT);
    await staff.openObject("IMG", MARKUP_NAME);
    await staff.confirmDialog(staff.find("button", /^Ban$/), { duration: "soon", reason: "theft" });
    await staff.expectText("dialog", "is not a duration");
    await staff.page.fill("dialog [name=duration]", "1d");
    await staff.find("dialog button", "Confirm").click();
    assert.equal((await suspect.ended).reason, "banned");
    await staff.expectText("h1", "banned");
    await staff.find("nav a", "Staff log").click();
    await staff.expectText("tr", /moderatorban.*<img src=x.*theftOK/);
    await staff.expectText("tr", /moderatorspectate/);
    await staff.saveScreenshot("log");
    await staff.find("nav a", "Events").click();
    await staff.expectText("tr", MARKUP_CHAT);
    await staff.saveScreenshot("events");
  });

  await context.test("a revoked member is logged out", async () => {
    await city.runStaffCommand("revoke", "moderator");
    await staff.expectText("#login", "unknown or revoked");
  });
}

await test("the console in Chromium", (context) => runInCity({}, async (city) => {
  const browser = await launchBrowser();
  try {
    await testModerator(context, city, browser);
    await context.test("an administrator logs in by a link, and drains a node", async () => {
      const { stderr } = await city.runStaffCommand("add", "alex", "--role", "administrator");
      const staff = await new ConsolePage().open(browser, stderr.match(/^Login link: (.*)$/m)[1]);
      await staff.find("nav a", "Health").click();
      await staff.expectText("main", "Everything is running.");
      assert.ok(!staff.page.url().includes("token"));
      await staff.saveScreenshot("health");
      await staff.confirmDialog(staff.find("button", "Drain"));
      await waitUntil("the node has exited", () => /simulation-\d stopped/.test(city.output));
      await waitUntil("the page has one node", async () => (await staff.page.locator("td button").count()) === 1);
      await staff.confirmDialog(staff.find("button", "Drain"));
      await staff.expectText("dialog", "is the last serving node");
      await staff.saveScreenshot("last_node");
    });

    const first = await new ConsolePage().open(browser, `${city.url}#token=${city.tokens.administrator}`);
    await context.test("a tab shows the member that has logged in at another tab", async () => {
      await first.find("header button", "Announce").click();
      const second = await new ConsolePage().open(browser, `${city.url}#token=${city.tokens.viewer}`, first.profile);
      await first.expectText("#member-name", "viewer");
      assert.equal(await first.page.locator("dialog, header button").count(), 0);
      await second.page.close();
    });

    await context.test("the health page shows nothing as running without its server", async () => {
      await first.find("nav a", "Health").click();
      await first.expectText("main", "Everything is running.");
      const processId = city.findProcess("console");
      process.kill(processId, "SIGSTOP");
      await first.expectText("main", "state is unknown").then(async () => {
        assert.doesNotMatch(await first.page.locator("main").innerText(), /running/);
        await first.saveScreenshot("no_server");
      }).finally(() => process.kill(processId, "SIGCONT"));
    });
  } finally {
    await browser.close();
  }
}));
