// The game page and a world's client files in a deployed city. NIMBARA_SCREENSHOT_DIRECTORY gets a picture of each screen.
import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import fs from "node:fs";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";
import { waitUntil } from "../../audit/support.js";
import { COMMON_SCRIPT, makeWorldFile } from "../reproductions/harness/worlds.js";
import { runCommand } from "../support/process_group.js";
import { PHONE, runInDeployedCity } from "./deployed_city.js";
import { ICON, makeCube, makeHat, makeImage, makePerson, makeWardrobeFiles } from "./generated_assets.js";
import { PlayerPage, TIMEOUT_MS } from "./player_page.js";

const isMagenta = ([red, green, blue]) => green < 40 && red > 100 && blue > 100;
const isCyan = ([red, green, blue]) => red < 40 && green > 100 && blue > 100;
const isGreen = ([red, green, blue]) => red < 40 && blue < 40 && green > 100;
const isRed = ([red, green, blue]) => green < 40 && blue < 40 && red > 100;
const hashBytes = (bytes) => createHash("sha256").update(bytes).digest("hex");

const TAILOR_SCRIPT = `
export default function (game) {
  const h = game.createElement;
  const wearItem = async (item) => {
    await game.sendAction({ label: "Buy", subject: item.id, send: () => game.client.actions.buy(game.holder, item) });
    await game.callAction("wear", { item: item.typeName });
  };
  game.changePanel("holder", {
    render: (renderReplaced) => game.holder.name !== "Tailor" ? renderReplaced() : h("ul", { id: "rack", class: "items" },
      game.client.inspection.contents.map((item) => h("li", { key: item.id },
        game.createIcon(item), h("span", { class: "name" }, game.getName(item)), h("button", { onClick: () => wearItem(item) }, "Buy and wear")))),
  });
}`;

function makeTailorWorld() {
  return {
    "world.toml": makeWorldFile(`[placements]
tailor = { type = "shop", name = "Tailor", position_m = [53, 52], items = [{ type = "top_hat", quantity = 2 }, { type = "jacket" }] }
truck = { type = "truck", position_m = [40, 60], fields.color = "orange" }`, 200),
    "scripts/common.lua": COMMON_SCRIPT,
    "client/tailor.js": TAILOR_SCRIPT,
    ...makeWardrobeFiles(),
  };
}

await test("gateways serve the page and the client files under their hashes, and nothing of local development", () => {
  const largeFile = randomBytes(3 << 20);
  const files = { ...makeTailorWorld(), "client/large.bin": largeFile, "client/notes.txt": "private" };
  return runInDeployedCity(files, async (city) => {
    const page = await city.requestPath("/play/");
    assert.equal(page.headers["cache-control"], "no-cache");
    const [, scriptPath, scriptHash] = page.body.toString().match(/src="((\w{64})\/main\.js)"/);
    const script = await city.requestPath(`/play/${scriptPath}`, { headers: { "accept-encoding": "gzip" } });
    assert.match(script.headers["cache-control"], /immutable/);
    assert.equal(hashBytes(gunzipSync(script.body)), scriptHash);
    assert.equal(JSON.parse((await city.requestPath("/play/config.json")).body).isLocalDevelopment, false);
    for (const path of ["/play/guest?name=ada", "/play/kill?character=1"]) {
      assert.equal((await city.requestPath(path)).status, 404);
      assert.equal((await city.requestPath(path, { method: "POST", headers: { origin: city.url } })).status, 400);
    }

    const expectFile = (path, contents, gatewayIndex) => waitUntil(`gateway ${gatewayIndex} serves ${path}`, async () =>
      (await city.requestPath(`/play/files/${hashBytes(contents)}/${path}`, { gatewayIndex }).catch(() => undefined))?.body.equals(Buffer.from(contents)));
    for (const gatewayIndex of [0, 1]) await expectFile("client/large.bin", largeFile, gatewayIndex);
    assert.equal((await city.requestPath(`/play/files/${hashBytes("private")}/client/notes.txt`)).status, 404);

    // Only the log has the files: they survive a restart of everything, without the world directory.
    await city.cluster.applyFiles({ "client/tailor.js": "export default () => {};" });
    await expectFile("client/tailor.js", "export default () => {};", 0);
    assert.equal((await city.requestPath(`/play/files/${hashBytes(TAILOR_SCRIPT)}/client/tailor.js`)).status, 404);
    await city.cluster.stopAllProcesses();
    fs.rmSync(`${city.cluster.directory}/client`, { recursive: true });
    city.cluster.startProcesses([...city.cluster.commandLines.keys()]);
    await expectFile("client/large.bin", largeFile, 1);

    const visitor = await new PlayerPage().loadUrl(city.browser, "about:blank");
    await visitor.page.route("https://login.test/**", (route) => route.fulfill({ body: "Log in" }));
    await expectFile("client/large.bin", largeFile, 0);
    await visitor.page.goto(`${city.url}play?name=ada`, { waitUntil: "commit" });
    await visitor.page.waitForURL(/^https:\/\/login\.test\/start\?/);
  }, ["--login-url", "https://login.test/start"]);
});

await test("a player dresses an animated model in the world's own panel, and continues through kills and edits", () =>
  runInDeployedCity(makeTailorWorld(), async (city) => {
    const { cluster } = city;
    const player = await city.openPage("discord:1");
    const { page } = player;
    let navigationCount = 0;
    await player.waitForText("#hints", "Walk");
    page.on("request", (request) => (navigationCount += Number(request.isNavigationRequest())));
    assert.equal(page.url(), `${city.url}play/`);
    assert.equal(await page.locator("#status, #kill").count(), 0);
    await page.mouse.move(550, 350);
    await page.mouse.wheel(0, -600);
    await player.waitForPixels("the model", isMagenta);

    await waitUntil("the icon is drawn", () => page.locator("#rack img").first().evaluate((image) => image.naturalWidth > 0));
    await player.clickButton("#rack", "Top hat", "Buy and wear");
    await player.waitForPixels("the hat", isGreen);
    await player.clickButton("#rack", "Jacket", "Buy and wear");
    await player.waitForPixels("the jacket", isCyan);
    await player.waitForText("#balance", "$420");
    assert.equal(await page.textContent("#fields"), "HatTop hat", "only a field with a label is shown");
    await player.saveScreenshot("dressed");
    await player.pressKey("1");
    await player.runCommand("/ping", "/ping: done");
    assert.equal(await page.textContent("#balance"), "$420", "a digit buys only from the stock list");

    // As a fraction of the height, because the page adapts its resolution.
    const findJacketTop = () => player.readPixelColumn().then((pixels) => pixels.findIndex(isCyan) / pixels.length);
    const standingTop = await findJacketTop();
    await player.pressKey("x");
    await waitUntil("the clip of a crouch bends the jacket", async () => (await findJacketTop()) > standingTop + 0.02, TIMEOUT_MS);
    for (let count = 0; count < 2; ++count) await player.pressKey("x");

    await page.evaluate(() => {
      const { start } = globalThis.AudioBufferSourceNode.prototype;
      globalThis.AudioBufferSourceNode.prototype.start = function () {
        globalThis.soundDuration = this.buffer?.duration;
        start.call(this);
      };
    });
    await player.runCommand("/mint type=tea", "/mint: #");
    await player.clickButton("#items", "Tea", "Use");
    await page.waitForFunction(() => Math.abs(globalThis.soundDuration - 0.1) < 0.01);

    // The first gateway has served the page.
    const victims = ["gateway-0", await cluster.findLeaderName(), "node-0", "node-1"];
    await cluster.stopProcesses(victims);
    cluster.startProcesses(victims.slice(2));
    await cluster.applyFiles({
      "client/models/top hat.bin": makeHat([1, 0, 0]).binary,
      "client/models/top hat.gltf": makeHat([1, 0, 0]).encodeGltf("top%20hat.bin"),
      "client/tailor.js": 'export default (game) => game.addInteraction({ id: "ping", key: "b", findOffer: () => ({ label: "Ring", run: () => game.callAction("ring") }) });',
    });
    await player.waitForPixels("the edited hat", isRed);
    await player.waitForText("#contents", "Buy $30");
    await player.waitForText("#hints", "BRing");
    await waitUntil("the page sends actions again", async () => {
      await player.pressKey("b");
      return (await page.textContent("#toasts")).includes("Ring: Unknown action");
    }, TIMEOUT_MS);
    await player.holdKeyUntil("s", (_, y) => y < 48);
    assert.equal(navigationCount, 0);

    // Only at this quality do models cast shadows, which takes another shader.
    await page.setViewportSize({ width: 600, height: 400 });
    await page.goto(`${city.url.replace(city.ports[0], city.ports[1])}?quality=high#token=${cluster.makeToken("discord:1")}`);
    await player.waitForPixels("the jacket at high quality", isCyan);
    await player.saveScreenshot("high-quality");
    assert.deepEqual(player.errors, []);
  }));

await test("a broken script or model is named, and leaves the game playable", () => {
  const person = makePerson([1, 0, 1]);
  person.json.accessors[1].count *= 1000;
  const files = {
    ...makeTailorWorld(),
    "client/a.js": 'import "./lib/syntax.js";\nexport default () => {};',
    "client/lib/syntax.js": "\n\nconst = 1;",
    "client/b.js": 'export default (game) => {\n  game.changePanel("chat", { isVisible: () => false });\n  game.noSuchFunction();\n};',
    "client/c.js": 'export default (game) => game.changePanel("hud", { render: () => game.holder.a.b });',
    "client/d.js": 'export default (game) => game.addKey("B", async () => {\n  throw new Error("<b>key</b>");\n});',
    "client/e.js": "export const library = 1;",
    "client/models/person.glb": person.encodeGlb(),
  };
  return runInDeployedCity(files, async (city) => {
    const player = await city.openPage("discord:1");
    const messages = [];
    player.page.on("console", (message) => messages.push(message.text()));
    await player.waitForText("#hints", "Walk");
    await player.waitForText("#prompts", "Error in client/");
    await player.waitForText("#rack", "Jacket"); // The last script has started.
    await player.pressKey("b");
    for (const text of ["client/lib/syntax.js:3: ", "client/b.js:3: game.noSuchFunction", "client/c.js:1: ", "client/d.js:2: <b>key</b>",
      "client/e.js: expected `export default", "client/models/person.glb: "]) {
      await waitUntil(`the page reports "${text}"`, () => messages.some((message) => message.startsWith(`Error in ${text}`)));
    }
    await player.saveScreenshot("broken");
    await player.waitForOwnFigure();
    await player.waitForText("#balance", "$500");
    await player.runCommand("/ping", "/ping: done");

    city.cluster.writeFiles({ "client/models/person.glb": person.encodeGlb().subarray(0, 500) });
    const { exitCode, stderr } = await runCommand("apply", city.cluster.directory);
    assert.equal(exitCode, 1);
    assert.match(stderr, /client\/models\/person\.glb: the game page can't use this glTF model/);

    for (const name of "abcde") fs.rmSync(`${city.cluster.directory}/client/${name}.js`);
    await city.cluster.applyFiles(makeWardrobeFiles());
    await player.waitForPixels("the repaired model", isMagenta);
    assert.equal(await player.page.locator("#prompts li").count(), 0);
    assert.deepEqual(player.errors, []);
  });
});

await test("the page draws what exporters write", (context) =>
  runInDeployedCity(makeTailorWorld(), async (city) => {
    const player = await city.openPage("discord:1");
    await player.waitForText("#hints", "Walk");
    await player.page.mouse.move(550, 350);
    await player.page.mouse.wheel(0, -600);
    const findPixel = async (isMatch) => (await player.readPixelColumn()).findIndex(isMatch);
    // Each model has a color that its predecessor lacks.
    const showModel = async (model, isMatch) => {
      await city.cluster.applyFiles({
        "world/wardrobe.toml": makeWardrobeFiles()["world/wardrobe.toml"].replace(/^(clips|attachments) = .*/gm, ""),
        "client/models/person.glb": model.encodeGlb(),
        "client/models/100% #1.png": makeImage([255, 0, 0], [0, 255, 255]),
      });
      await waitUntil("the model is drawn", async () => (await findPixel(isMatch)) >= 0, 30_000);
    };

    await context.test("an attachment follows a joint whose name a mesh has too", async () => {
      const person = makePerson([1, 0, 1]);
      person.json.nodes.at(-1).name = "mixamorig:Head";
      person.json.scenes[0].nodes.reverse();
      await city.cluster.applyFiles({ "client/models/person.glb": person.encodeGlb() });
      await player.page.reload();
      await player.clickButton("#rack", "Top hat", "Buy and wear");
      await player.waitForPixels("the hat", isGreen);
      const pixels = await player.readPixelColumn();
      assert.ok(pixels.findIndex(isGreen) < pixels.findIndex(isMagenta), "the hat is above the body");
    });

    await context.test("a mirrored node shows its outside", async () => {
      const cube = makeCube([0, 0, 1]).addBoxes([[[0, 0.5, 0], [0.8, 0.8, 0.8]]], [1, 0, 0]);
      cube.json.nodes[0].scale = [-1, 1, 1];
      await showModel(cube, ([red, green, blue]) => red < 40 && green < 40 && blue > 100);
      assert.equal(await findPixel(isRed), -1, "the inner cube is hidden");
    });

    await context.test("a texture has the second coordinates, and a URI without escapes", async () => {
      const cube = makeCube([1, 1, 1]);
      const addCoordinates = (u) => cube.addAccessor(Float32Array, "VEC2", Array(36).fill([u, 0.5]));
      Object.assign(cube.json.meshes[0].primitives[0].attributes, { TEXCOORD_0: addCoordinates(0.25), TEXCOORD_1: addCoordinates(0.75) });
      Object.assign(cube.json, { textures: [{ source: 0 }], images: [{ uri: "100% #1.png" }] });
      cube.json.materials[0].pbrMetallicRoughness.baseColorTexture = { index: 0, texCoord: 1 };
      await showModel(cube, isCyan);
    });

    await context.test("every instance of a mesh is drawn", async () => {
      const cube = makeCube([1, 0, 1]).addBoxes([[[0, -9, 0], [1, 1, 1]]], [0, 1, 0]);
      const attributes = { TRANSLATION: cube.addAccessor(Float32Array, "VEC3", [[0, 0, 0], [0, 10.5, 0]]) };
      cube.json.nodes[1].extensions = { EXT_mesh_gpu_instancing: { attributes } };
      await showModel(cube, isGreen);
    });
    assert.deepEqual(player.errors, []);
  }));

await test("a script's file URLs outlast the page's gateway, and its prompts end with an edit", async (context) => {
  const script = `export default (game) => {
    globalThis.game = game;
    game.showPrompt("rules", "Read the rules", { Close() {} });
  };`;
  await runInDeployedCity({ ...makeTailorWorld(), "client/logo.js": script, "client/logo.svg": ICON }, async (city) => {
    const player = await city.openPage("discord:1");
    const { page } = player;
    await player.waitForText("#prompts", "Read the rules");
    await context.test("an edit removes a prompt", async () => {
      await city.cluster.applyFiles({ "client/logo.js": "export default (game) => Object.assign(globalThis, { game, isEdited: true });" });
      await page.waitForFunction(() => globalThis.isEdited);
      assert.equal(await page.locator("#prompts li").count(), 0);
    });
    await context.test("getFileUrl leaves a killed gateway", async () => {
      await waitUntil("the page has both gateways", () => page.evaluate(() => globalThis.game.client.standbyGateway));
      await city.cluster.stopProcesses("gateway-0");
      await waitUntil("the file is downloaded", () => page.evaluate(() => fetch(globalThis.game.getFileUrl("client/logo.svg")).then(({ ok }) => ok, () => false)), 30_000);
    });
  });
});

await test("a phone walks, turns, jumps and buys by touch", () =>
  runInDeployedCity(makeTailorWorld(), async (city) => {
    const player = await city.openPage("discord:1", PHONE);
    const { page } = player;
    await page.locator("#rack li", { hasText: "Top hat" }).first().getByRole("button").tap();
    await player.waitForText("#fields", "Top hat");
    assert.equal(await page.locator("#items").count(), 0, "the inventory starts collapsed");
    await page.getByRole("button", { name: "Inventory" }).tap();
    await player.waitForText("#items", "Top hat");
    await player.saveScreenshot("phone-shop");
    for (const id of ["inventory", "holder"]) {
      assert.equal(await page.locator(`#${id}`).evaluate((card) => card.scrollHeight - card.clientHeight), 0, `#${id} shows every row`);
    }
    await page.getByRole("button", { name: "Inventory" }).tap();

    const session = await page.context().newCDPSession(page);
    const sendTouch = (type, ...touchPoints) => session.send("Input.dispatchTouchEvent", { type, touchPoints });
    const { x, y, width } = await page.locator("#stick").boundingBox();
    const thumb = { id: 0, x: x + width / 2, y: y + 0.15 * width };
    await sendTouch("touchStart", thumb);
    await waitUntil("the stick walks north", async () => (await player.readPose()).y > 58, TIMEOUT_MS);
    // A second finger turns the camera to the east meanwhile.
    await sendTouch("touchStart", thumb, { id: 1, x: 20, y: 500 });
    await sendTouch("touchMove", thumb, { id: 1, x: 20 + Math.PI / 2 / 0.005, y: 500 });
    await waitUntil("the stick walks east", async () => (await player.readPose()).x > 54, TIMEOUT_MS);
    await sendTouch("touchEnd");
    await player.waitForFrames(5);
    const restingPose = await player.readPose();
    await player.waitForFrames(5);
    assert.equal((await player.readPose()).x, restingPose.x);

    await player.page.locator("#chat-input").fill("/travel x=41 y=57");
    await player.pressKey("Enter");
    await page.getByRole("button", { name: "Get in: Truck" }).tap();
    await page.getByRole("button", { name: "Get out" }).waitFor();
    await player.saveScreenshot("phone-truck");
    await page.setViewportSize({ width: 750, height: 350 });
    await player.saveScreenshot("phone-landscape");
    await page.getByRole("button", { name: "Get out" }).tap();
    await page.getByRole("button", { name: "Get in" }).waitFor();

    await city.cluster.applyFiles({ "world.toml": `flight_ceiling_m = 5\n${makeTailorWorld()["world.toml"]}` });
    await page.locator("#position").evaluate((label) =>
      new globalThis.MutationObserver(() => (globalThis.hasJumped ||= !label.title.includes("z 0.00"))).observe(label, { attributes: true }));
    await waitUntil("the button jumps", async () => {
      await page.locator("#jump").tap();
      return page.evaluate(() => globalThis.hasJumped);
    }, TIMEOUT_MS);
    assert.deepEqual(player.errors, []);
  }));
