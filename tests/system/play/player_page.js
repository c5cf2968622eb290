// A player of the page, who uses only the keyboard and what the page displays.
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";
import { waitUntil } from "../typescript/local_city.js";

export const TIMEOUT_MS = 120_000;

export function launchBrowser() {
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"]).toString().trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

export class PlayerPage {
  errors = [];

  async open(browser, city, name, pageOptions = { viewport: { width: 960, height: 600 } }) {
    this.page = await browser.newPage(pageOptions);
    this.page.setDefaultTimeout(TIMEOUT_MS);
    this.page.on("pageerror", (error) => this.errors.push(error.message));
    this.page.on("console", (message) => {
      if (message.text().includes("Content Security Policy")) this.errors.push(message.text());
    });
    await this.page.goto(city.output.match(/^Play: (.*)$/m)[1] + (name ? `?name=${name}` : ""));
    await this.waitForText("#hints", "Walk");
    return this;
  }

  async waitForText(selector, text) {
    await this.page.locator(selector, { hasText: text }).first().waitFor();
  }

  pressKey(key) {
    return this.page.keyboard.press(key);
  }

  async submitChat(text) {
    await this.pressKey("Enter");
    await this.page.keyboard.insertText(text);
    await this.pressKey("Enter");
  }

  async runCommand(line, expectedMessage) {
    await this.submitChat(line);
    await this.waitForText("#messages", expectedMessage);
  }

  clickButton(listSelector, rowText, name) {
    return this.page.locator(`${listSelector} li`, { hasText: rowText }).first().getByRole("button", { name }).click();
  }

  async readPosition() {
    return (await this.page.textContent("#position")).split(", ").map(Number);
  }

  async holdKeyUntil(key, predicate) {
    await this.page.keyboard.down(key);
    await waitUntil(`${key} has its effect`, async () => predicate(...(await this.readPosition())));
    await this.page.keyboard.up(key);
  }

  // Walks in short steps, so that a slow machine does not overshoot for good.
  async walkTo(targetX, targetY) {
    const takeStep = async () => {
      const [x, y] = await this.readPosition();
      const [east, north] = [targetX - x, targetY - y];
      if (Math.hypot(east, north) <= 1) return true;
      const keys = Math.abs(east) > Math.abs(north) ? ["a", "d", east] : ["s", "w", north];
      await this.page.keyboard.press(keys[Number(keys[2] > 0)], { delay: 150 });
      return false;
    };
    await waitUntil(`the character is at ${targetX}, ${targetY}`, takeStep, TIMEOUT_MS);
  }
}
