// From the link through Discord to the city, under `nimbara up`. The login service is on another site, with TLS.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import fs from "node:fs";
import test from "node:test";
import { Client } from "@nimbara/client";
import { sleep } from "../../audit/support.js";
import { describeDiscord, ROLES, SHORT_TIMES, startServer, writeLoginFiles } from "../login_service/login_services.js";
import { DiscordMock } from "../login_service/providers.js";
import { allocateAddress, requireCommand } from "../reproductions/harness/cluster.js";
import { makeWorldFile } from "../reproductions/harness/worlds.js";
import { LocalCity, waitUntil } from "../typescript/local_city.js";
import { launchBrowser, PlayerPage } from "./player_page.js";

test("a player logs in with Discord, keeps its slot across a reload, and leaves with its role", async (context) => {
  const discord = await startServer(context, DiscordMock);
  discord.users.set("100", [ROLES.citizen]).set("101", []);
  const city = new LocalCity();
  context.after(() => city.stop());
  city.writeFiles({ "world.toml": makeWorldFile("[players]\nmax_player_count = 1", 200) });
  await requireCommand("init", city.directory, "--simulation-node-count", 1);
  const address = allocateAddress();
  const [host, port] = address.split(":");
  writeLoginFiles(city, address, SHORT_TIMES + describeDiscord(discord), `https://login.test:${port}/auth`);
  const directory = `${city.directory}/credentials/login/tls`;
  fs.mkdirSync(directory, { recursive: true });
  execFileSync("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=login", "-addext", "subjectAltName=DNS:login.test",
    "-out", `${directory}/fullchain.pem`, "-keyout", `${directory}/privkey.pem`], { stdio: "ignore" });
  await city.startCity();
  await waitUntil("the login service listens", () => city.readLog("logs/login").includes("serving"));
  const publicKey = new X509Certificate(fs.readFileSync(`${directory}/fullchain.pem`)).publicKey.export({ type: "spki", format: "der" });
  const browser = await launchBrowser([`--host-resolver-rules=MAP login.test ${host}`, "--no-proxy-server",
    `--ignore-certificate-errors-spki-list=${createHash("sha256").update(publicKey).digest("base64")}`]);
  context.after(() => browser.close());

  const pageUrl = city.output.match(/^Game page: (.*)$/m)[1];
  const openLink = async (user) => {
    const player = await new PlayerPage().loadUrl(browser, "about:blank");
    await player.page.context().addCookies([{ name: "user", value: user, url: discord.url }]);
    await player.page.goto(pageUrl, { waitUntil: "commit" });
    return player;
  };
  const outsider = await openLink("101");
  await outsider.waitForText("p", "you lack a role");
  await outsider.saveScreenshot("login-refused");
  const ada = await openLink("100");
  await ada.waitForText("#hints", "Walk");
  assert.equal(ada.page.url(), pageUrl);

  let position;
  const waiting = new Client({ gateways: city.gateways, token: await city.createToken("bob"), onQueue: (status) => (position = status.position) });
  await waitUntil("bob is queued", () => position === 1);

  // The reload needs neither the provider nor the process that has served the login.
  discord.interceptRequest = (_, response) => (response.destroy(), true);
  process.kill(city.findProcess("login"), "SIGKILL");
  // The slow reload gives a logout the time to free the slot.
  await ada.page.route("**/config.json", (route) => sleep(1000).then(() => route.continue()));
  await ada.page.reload();
  await ada.page.locator("#hints, #notice").filter({ hasText: /Walk|queue/ }).first().waitFor();
  assert.deepEqual([waiting.isLoggedIn, /queue/.test(await ada.page.textContent("#notice"))], [false, false]);

  discord.users.set("100", []);
  discord.interceptRequest = undefined;
  await ada.waitForText("#notice", "no longer have a role");
  await ada.saveScreenshot("login-removed");
  await waiting.ready;
  await ada.page.getByRole("button", { name: "Reload" }).click();
  await ada.waitForText("p", "you lack a role");
  assert.deepEqual([...ada.errors, ...outsider.errors], []);
  await waiting.logout();
});
