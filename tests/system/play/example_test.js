// The panels and commands of examples/city, and the choice of characters, in Chromium.
import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { Client } from "@nimbara/client";
import { EXAMPLE } from "../typescript/example_player.js";
import { waitUntil } from "../typescript/local_city.js";
import { DESKTOP, PHONE } from "./deployed_city.js";
import { PlayerPage, runInCity } from "./player_page.js";

async function createCharacter({ page }, name) {
  await page.fill("#character-name", name);
  await page.getByRole("button", { name: "Create" }).click();
  await page.locator("#hud").waitFor();
}

function clickButton({ page }, name) {
  return page.getByRole("button", { name, exact: true }).first().click();
}

const options = {
  worldDirectory: EXAMPLE,
  prepareFiles: (directory) => fs.cpSync(`${EXAMPLE}/client`, `${directory}/client`, { recursive: true }),
  initOptions: ["--simulation-node-count", "1"],
  upOptions: ["--no-console"],
};

await runInCity(options, async (city, browser) => {
  const staff = await Client.connect({ gateways: city.gateways, token: await city.createToken("staff", "--privileged") });
  const teleportPlayer = async (player, name, x, y) => {
    await staff.actions.teleport({ x: 121, y: 130 });
    const character = await waitUntil(`${name} is in view`, () => [...staff.objects.values()].find((object) => object.name === name));
    assert.equal((await staff.actions.teleport({ x, y }, character)).code, "ok");
    await waitUntil(`${name} has arrived`, async () => String(await player.readPosition()) === `${x},${y}`);
  };
  const ada = await new PlayerPage().loadPage(browser, city, "ada", DESKTOP);
  const bob = await new PlayerPage().loadPage(browser, city, "bob", PHONE);
  await createCharacter(ada, "Ada");
  await createCharacter(bob, "You");

  await test("the phone sends and shows texts", async () => {
    await clickButton(bob, "Phone");
    await bob.waitForText("#phone h2", /\d{7}/);
    const [bobsNumber] = (await bob.page.textContent("#phone h2")).match(/\d{7}/);
    await ada.pressKey("p");
    await ada.waitForText("#phone h2", /\d{7}/);
    await ada.page.getByLabel("Number").fill(bobsNumber);
    await clickButton(ada, "New text");
    await ada.page.getByLabel("Text", { exact: true }).fill("Coffee at the plaza?");
    await ada.pressKey("Enter");
    await bob.waitForText("#phone .items", "Coffee at the plaza?");
    await bob.saveScreenshot("phone-contacts");
    await clickButton(bob, "Open");
    await bob.waitForText("#phone .received", "Coffee at the plaza?");
    await bob.page.getByLabel("Text", { exact: true }).fill("On my way");
    await clickButton(bob, "Send");
    await ada.waitForText("#phone .received", "On my way");
    await ada.saveScreenshot("desktop-texts");
    await bob.saveScreenshot("phone-texts");
    await ada.pressKey("Escape");
    await clickButton(bob, "Close");
    for (const { page } of [ada, bob]) await page.locator("#phone").waitFor({ state: "hidden" });
  });

  await test("another character is never called You, and a bare /me is no chat", async () => {
    await bob.page.fill("#chat-input", "I owe nothing");
    await bob.pressKey("Enter");
    await ada.waitForText("#messages", /Player \d+: I owe nothing/);
    await ada.runCommand("/me", "/me: Type /me TEXT");
  });

  await test("a command gets the target that it needs, or none", async () => {
    await ada.page.mouse.click(DESKTOP.viewport.width / 2, DESKTOP.viewport.height / 2); // Selects the own character.
    await teleportPlayer(bob, "You", 51, 134);
    await teleportPlayer(ada, "Ada", 52, 134);
    await ada.runCommand("/job", "/job: courier");
    await ada.waitForText("#fields", "Jobcourier");
    await clickButton(bob, "Take the job: courier");
    await bob.waitForText("#fields", "Jobcourier");
    // The clicked shop is then out of reach.
    await teleportPlayer(ada, "Ada", 108, 137);
    await ada.waitForFrames(10);
    await ada.page.mouse.click(DESKTOP.viewport.width / 2, DESKTOP.viewport.height / 2 - 45);
    await ada.clickButton("#contents", "Coffee", "Buy");
    await ada.waitForText("#items", "Coffee");
    await ada.saveScreenshot("desktop-shop");
    await teleportPlayer(ada, "Ada", 120, 146);
    await ada.runCommand("/phone", /\/phone: \d{7}/);
    await ada.runCommand("/auction item=Coffee price=5", "/auction: #");
    await ada.runCommand("/listings item=Coffee", /Item: coffee, Listing: #\d+, Price: 5/);
  });

  await test("the bank deposits, refuses and closes", async () => {
    await ada.waitForText("#hints", "Use the ATM");
    await ada.pressKey("e");
    await ada.waitForText("#bank-balance", "$");
    const submitAmount = async (amount, label) => {
      await ada.page.getByLabel("Amount").fill(amount);
      await clickButton(ada, label);
    };
    await submitAmount("50", "Deposit");
    await ada.waitForText("#bank dl", "You may withdraw$50");
    await submitAmount("60", "Withdraw");
    await ada.waitForText("#toasts", "only a manager may withdraw");
    await ada.saveScreenshot("desktop-bank");
    await submitAmount("20", "Withdraw");
    await ada.waitForText("#bank dl", "You may withdraw$30");
    await teleportPlayer(ada, "Ada", 120, 130);
    await ada.page.locator("#bank").waitFor({ state: "hidden" });
  });

  await test("the garage sells, takes out and parks a car", async () => {
    await teleportPlayer(bob, "You", 120, 146);
    await clickButton(bob, "Garage");
    await bob.waitForText("#garage", "You own no car");
    await bob.page.getByLabel("Color").selectOption("crimson");
    await clickButton(bob, "Buy a car for $200");
    await bob.waitForText("#garage", "In the garage");
    await bob.saveScreenshot("phone-garage");
    await clickButton(bob, "Take out");
    await bob.waitForText("#hints", "Get in: PA");
    await bob.saveScreenshot("phone-street");
    await clickButton(bob, "Garage");
    await clickButton(bob, "Park");
    await bob.waitForText("#garage", "In the garage");
  });

  await test("up applies a saved client script, which a page runs without a reload", async () => {
    fs.writeFileSync(`${city.directory}/client/sign.js`, 'export default (game) => game.addPanel({ id: "sign", area: "left", render: () => "Open" });');
    await ada.waitForText("#sign", "Open");
    fs.rmSync(`${city.directory}/client/sign.js`);
    await ada.page.locator("#sign").waitFor({ state: "detached" });
  });

  await test("a user returns to the chooser, and deletes a character", async () => {
    await clickButton(ada, "Switch");
    await createCharacter(ada, "Kim");
    await clickButton(ada, "Switch");
    await ada.clickButton("#characters", "Kim", "Delete");
    await ada.saveScreenshot("desktop-chooser");
    await clickButton(ada, "Keep");
    await ada.clickButton("#characters", "Ada", "Delete");
    await clickButton(ada, "Delete for good");
    await ada.page.locator("#characters li", { hasText: "Ada" }).waitFor({ state: "detached" });
    await ada.page.reload();
    await ada.waitForText("#characters", "Kim");
    assert.equal(await ada.page.locator("#characters li").count(), 1);
  });

  staff.abortSession();
  assert.deepEqual([...ada.errors, ...bob.errors], []);
  assert.equal(await bob.page.locator("#prompts li").count(), 0);
});
