// The play page, the console and the map in Chromium.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { Client } from "@nimbara/client";
import { waitUntil } from "../../../audit/support.js";
import { PlayerPage, TIMEOUT_MS, launchBrowser } from "../../play/player_page.js";
import { LocalCity } from "../../typescript/local_city.js";
import { cleanupCallbacks } from "./cleanup.js";
import { allocateAddress, requireCommand } from "./cluster.js";
import { findObject, requireOk } from "./players.js";
import { COMMON_SCRIPT, makeWorldFile } from "./worlds.js";

const installerPath = fileURLToPath(new URL("../../../../scripts/install_packages.sh", import.meta.url));
execFileSync("sh", ["-c", 'command -v chromium > /dev/null || "$0" chromium', installerPath], { stdio: "inherit" });
const browser = await launchBrowser();
cleanupCallbacks.push(() => browser.close());

const ITEM_PRICES = { watch: 20, camera: 95, radio: 59, guitar: 93 };
export const ITEM_TYPES = Object.keys(ITEM_PRICES);

// A shop in reach of the spawn point, with one item of each of ITEM_TYPES.
export const SHOP_TABLES = ITEM_TYPES.map((type) => `[types.${type}]\nkind = "item"\nprice = ${ITEM_PRICES[type]}\n`).join("") +
  `[placements.shop]\ntype = "shop"\nposition_m = [51, 50]\nbalance = 1000\nitems = [${ITEM_TYPES.map((type) => `{ type = "${type}" }`)}]`;

class GuestPage extends PlayerPage {
  // Returns the chat box's answer. Repeats `line` while the page refuses to send it, as it does on a slow machine.
  sendCommand(line) {
    return waitUntil(`the page sends ${line}`, async () => {
      await this.page.locator("#messages").evaluate((list) => list.replaceChildren());
      await this.submitChat(line);
      const answer = await this.page.locator("#messages li", { hasText: line.split(" ")[0] }).textContent();
      return !answer.includes("Not sent") && answer;
    }, TIMEOUT_MS);
  }

  // Calls `sendInput`, and again while the page refuses its action because the machine is slow.
  async repeatUntilSent(sendInput) {
    await waitUntil("the page sends the action", async () => {
      await this.page.locator("#toasts").evaluate((list) => {
        globalThis.toastText = "";
        list.replaceChildren();
        new globalThis.MutationObserver(() => (globalThis.toastText += list.textContent)).observe(list, { childList: true });
      });
      await sendInput();
      return !/not responding|no result yet/.test(await this.readToasts());
    }, TIMEOUT_MS);
  }

  // Returns the text of the toasts since the last input of repeatUntilSent.
  readToasts() {
    return this.page.evaluate(() => globalThis.toastText);
  }

  async readBalance() {
    return Number((await this.page.textContent("#balance")).replace(/\D/g, ""));
  }

  // Waits until the panels show the effects of every action that the page has sent.
  async waitForResults() {
    await this.sendCommand("/ping");
    await this.page.evaluate(async () => {
      await new Promise((resolve) => setTimeout(resolve, 100)); // Above the panels' update interval.
      for (let count = 0; count < 2; ++count) await new Promise(globalThis.requestAnimationFrame);
    });
  }
}

// `nimbara up`, which alone serves the play page.
export class PlayCity extends LocalCity {
  // `tables` are added to world.toml, and `script` to the scripts.
  static async start(tables = "", script = "") {
    const city = new PlayCity();
    cleanupCallbacks.push(() => city.stop());
    fs.mkdirSync(`${city.directory}/scripts`);
    fs.writeFileSync(`${city.directory}/world.toml`, makeWorldFile(tables, 200));
    fs.writeFileSync(`${city.directory}/scripts/main.lua`, COMMON_SCRIPT + script);
    await city.start({ initOptions: ["--simulation-node-count", "1"] });
    return city;
  }

  openGuestPage(name) {
    return new GuestPage().open({ newPage: createPage }, this, name, { viewport: { width: 800, height: 800 } });
  }

  async connectClient(account) {
    return Client.connect({ gateways: this.gateways, token: await this.createToken(account) });
  }

  // The paused launcher restarts them only after restartGateways.
  killGateways() {
    this.signalLauncher("SIGSTOP");
    for (const address of this.gateways) process.kill(this.findProcess(address), "SIGKILL");
  }

  restartGateways() {
    this.signalLauncher("SIGCONT");
  }
}

export async function createPage(options) {
  const page = await browser.newPage({ viewport: { width: 1000, height: 600 }, ...options });
  page.setDefaultTimeout(TIMEOUT_MS);
  // No reproduction reads pixels, and rasterizing a canvas without a GPU takes most of a page's CPU time.
  await page.addInitScript(() => {
    for (const name of ["clearRect", "drawImage", "fill", "fillRect", "fillText", "putImageData", "stroke", "strokeRect", "strokeText"]) {
      globalThis.CanvasRenderingContext2D.prototype[name] = () => {};
    }
    // The play page also runs without WebGL, but the map needs its 2D contexts.
    const { getContext } = globalThis.OffscreenCanvas.prototype;
    globalThis.OffscreenCanvas.prototype.getContext = function (type, attributes) {
      return type === "2d" ? getContext.call(this, type, attributes) : null;
    };
  });
  return page;
}

// Opens the console's page of the character of `client`, as a moderator.
export async function openConsolePage(cluster, client) {
  const page = await createPage();
  await page.goto(`http://${cluster.consoleAddress}/#token=${await requireCommand("staff", "add", "alex", cluster.directory, "--role", "moderator")}`);
  await page.locator("#member-name", { hasText: "alex" }).waitFor();
  await page.goto(`http://${cluster.consoleAddress}/#/object?id=${client.self.id}`);
  return page;
}

// Opens the console's Health page, as an administrator.
export async function openHealthPage(cluster) {
  const page = await createPage();
  await page.goto(`http://${cluster.consoleAddress}/#token=${await requireCommand("staff", "add", "sam", cluster.directory, "--role", "administrator")}`);
  await page.getByRole("link", { name: "Health" }).click();
  return page;
}

// Starts `nimbara map`, and waits until its page shows every replica.
export async function openMapPage(cluster) {
  const address = allocateAddress();
  cluster.commandLines.set("map", ["map", cluster.directory, "--listen", address]);
  cluster.startProcesses("map");
  await waitUntil("the map listens", () => cluster.readLog("map").includes(`http://${address}`));
  const page = await createPage();
  await page.goto(`http://${address}/`);
  await page.locator("#replicas tr").nth(cluster.replicas.length - 1).waitFor();
  return page;
}

// Opens a page on which four rows have the button `label`, and moves the pointer to the second.
export async function hoverSecondOfFourRows(label) {
  const city = await PlayCity.start(SHOP_TABLES);
  const player = await city.openGuestPage("ada");
  for (const type of ITEM_TYPES) await player.sendCommand(`/mint type=${type}`);
  await player.waitForText("#items", ITEM_TYPES.at(-1));
  if (["Accept", "Decline"].includes(label)) {
    const offerer = await city.connectClient("bob");
    const recipient = await findObject(offerer, "player_character");
    await Promise.all([1, 2, 3, 4].map((cash) => requireOk(offerer.actions.offerTrade(recipient, { cash }, {}))));
  }
  // Confirms each "Use up" without a move of the pointer.
  await player.page.locator("#prompts").evaluate((list) =>
    new globalThis.MutationObserver(() => list.querySelector("button")?.click()).observe(list, { childList: true }));
  const buttons = player.page.getByRole("button", { name: label });
  await waitUntil(`4 rows have the button ${label}`, async () => (await buttons.count()) === 4);
  await buttons.nth(1).hover();
  return { player, buttons };
}
