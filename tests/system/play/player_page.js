// A player of the page, who uses only the keyboard and what the page displays.
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";
import { LocalCity, waitUntil } from "../typescript/local_city.js";

export const TIMEOUT_MS = 120_000;

export function launchBrowser(extraArguments = []) {
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"]).toString().trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", ...extraArguments] });
}

export async function runInCity(options, play) {
  const city = new LocalCity();
  const browser = await launchBrowser();
  try {
    options.prepareFiles?.(city.directory);
    await city.start(options);
    await play(city, browser);
  } finally {
    await browser.close();
    await city.stop();
  }
}

/**
 * @param {number[]} pixel
 * @returns {boolean}
 */
export function isOwnShirt([red, green, blue]) {
  return red > 140 && green > 0.78 * red && green < red && blue < 0.5 * red;
}

export class PlayerPage {
  errors = [];

  async open(browser, city, name, pageOptions, query) {
    await this.loadPage(browser, city, name, pageOptions, query);
    await this.waitForText("#hints", "Walk");
    return this;
  }

  loadPage(browser, city, name, pageOptions, query = "") {
    return this.loadUrl(browser, city.output.match(/^Play: (.*)$/m)[1] + (name ? `?name=${name}${query}` : ""), pageOptions);
  }

  async loadUrl(browser, url, pageOptions = { viewport: { width: 960, height: 600 } }) {
    this.page = await browser.newPage(pageOptions);
    this.page.setDefaultTimeout(TIMEOUT_MS);
    this.page.on("pageerror", (error) => this.errors.push(error.message));
    this.page.on("console", (message) => {
      if (/Content Security Policy|Shader Error/.test(message.text())) this.errors.push(message.text());
    });
    await this.page.goto(url);
    return this;
  }

  async saveScreenshot(name) {
    const directory = process.env.NIMBARA_SCREENSHOT_DIRECTORY;
    if (directory) await this.page.screenshot({ path: `${directory}/${name}.png` });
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

  async readPose() {
    const [x, y, z, headingDegrees, correctionCount] = (await this.page.getAttribute("#position", "title")).match(/-?[\d.]+/g).map(Number);
    return { x, y, z, headingDegrees, correctionCount };
  }

  // Returns the red, green and blue of each pixel in the scene's central column.
  readPixelColumn() {
    return this.page.evaluate(() => {
      const scene = globalThis.document.getElementById("scene");
      const context = new globalThis.OffscreenCanvas(1, scene.height).getContext("2d");
      context.drawImage(scene, -Math.floor(scene.width / 2), 0);
      const { data } = context.getImageData(0, 0, 1, scene.height);
      return Array.from({ length: scene.height }, (_, row) => [...data.subarray(4 * row, 4 * row + 3)]);
    });
  }

  // Returns the time that `frameCount` frames have taken, in ms. The page clears its labels once for each.
  waitForFrames(frameCount) {
    const countFrames = (remainingCount) =>
      new Promise((resolve) => {
        const startTime = performance.now();
        const context = globalThis.document.getElementById("labels").getContext("2d");
        context.clearRect = (...rectangle) => {
          globalThis.CanvasRenderingContext2D.prototype.clearRect.apply(context, rectangle);
          if (--remainingCount === 0) resolve(performance.now() - startTime);
        };
      });
    return this.page.evaluate(countFrames, frameCount);
  }

  async waitForPixels(description, isMatch) {
    const minPixelCount = 8;
    await waitUntil(`the scene shows ${description}`, async () => (await this.readPixelColumn()).filter(isMatch).length >= minPixelCount, TIMEOUT_MS);
  }

  waitForOwnFigure() {
    return this.waitForPixels("the own yellow shirt", isOwnShirt);
  }

  // `angle` is clockwise, in radians.
  async turnCamera(angle) {
    const { mouse } = this.page;
    await mouse.move(320, 300);
    await mouse.down();
    await mouse.move(320 + angle / 0.005, 300);
    await mouse.up();
    await this.waitForFrames(2);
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
