// web/play on levels, in Chromium.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { Client, getDistance } from "@nimbara/client";
import { EXECUTABLE, waitUntil } from "../typescript/local_city.js";
import { driveAlongWaypoints } from "./autopilot.js";
import { isOwnShirt, PlayerPage, runInCity, TIMEOUT_MS } from "./player_page.js";

const STOREY_HEIGHT = 3.5;

async function connectObserver(city, position) {
  const observer = await Client.connect({ gateways: city.gateways, token: await city.createToken("observer", "--privileged") });
  await observer.actions.teleport(position);
  return observer;
}

await test("a car drives over the bridge and up the car park while its node is killed", () => {
  const options = { initOptions: ["--demo", "--simulation-node-count", "2"], upOptions: ["--bots", "0"] };
  return runInCity(options, async (city, browser) => {
    const observer = await connectObserver(city, { x: 900, y: 1240 });
    try {
      const player = await new PlayerPage().open(browser, city, "ada");
      const drive = (...waypoints) => player.page.evaluate(driveAlongWaypoints, { waypoints, timeoutMs: TIMEOUT_MS });
      const killOwner = async () => {
        // The page kills no node while a result takes over 1.5 s, and says so until the city answers.
        const refusal = player.page.locator("#failover li", { hasText: "Not sent" });
        const findings = await waitUntil("the page has sent the kill", async () => {
          await refusal.waitFor({ state: "detached" });
          await player.page.locator("#kill:enabled").waitFor();
          await player.pressKey("k");
          await player.page.locator("#kill:enabled").waitFor();
          const text = await player.page.textContent("#failover");
          return !text.startsWith("Not sent") && text;
        }, TIMEOUT_MS);
        assert.match(findings, /Killed.*took over.*Nothing lost/);
      };
      await player.walkTo(847, 1193);
      await player.waitForText("#hints", "Get in");
      await player.pressKey("f");
      await player.waitForText("#hints", "Drive");

      await drive([852, 1200, 0, 6], [845, 1208, 0, 6], [847, 1216, 0, 6], [858, 1216, 1, 12]);
      await Promise.all([killOwner(), drive([900, 1216, 5.5, 20], [950, 1216, 0, 20], [966, 1216, 0, 7])]);
      await drive([972, 1236, 0, 8], [960, 1239, 0, 7]);
      const ascent = [1, 2, 3].flatMap((storey) =>
        [[950, 1239, 0.8, 8], [928, 1239, 0.1, 13], [920, 1239, 0, 6], [921, 1248, 0, 6], [952, 1249, 0, 13], [959, 1248, 0, 6], [959, 1239, 0, 6]]
          .map(([x, y, depth, speed]) => [x, y, (storey - depth) * STOREY_HEIGHT, speed]),
      );
      await Promise.all([killOwner(), drive(...ascent.slice(0, -3))]);
      assert.equal(city.output.match(/simulation-\d ended by signal 9/g).length, 2);

      const findObject = (isMatch) => [...observer.objects.values()].find(isMatch);
      await waitUntil("another client sees the car where the page shows it, on the roof", async () => {
        const car = findObject(({ riders }) => riders.length > 0);
        return car?.z === 3 * STOREY_HEIGHT && getDistance(car, await player.readPose()) < 0.1;
      });
      await player.pressKey("f");
      await player.waitForText("#hints", "Walk");
      const { correctionCount } = await player.readPose();
      let apex = 0;
      observer.on("frame", () => (apex = Math.max(apex, findObject(({ name }) => name === "ada").z - 3 * STOREY_HEIGHT)));
      await player.pressKey("Space");
      await waitUntil("the jump is saved", () => apex > 0.5);
      await waitUntil("the jump has ended", async () => (await player.readPose()).z === 3 * STOREY_HEIGHT);
      assert.equal((await player.readPose()).correctionCount, correctionCount);
      console.log(`the drive had ${correctionCount} corrections`);

      await waitUntil("an NPC has climbed the level", () => findObject(({ kind, z }) => kind === "npc_pedestrian" && z > 3), TIMEOUT_MS);
      await player.waitForOwnFigure();
      assert.deepEqual(player.errors, []);
    } finally {
      observer.abortSession();
    }
  });
});

function readGuideBlocks() {
  const guide = fs.readFileSync(new URL("../../../docs/guides/blender.md", import.meta.url), "utf8");
  return [...guide.matchAll(/^```\w+\n([^]*?)^```/gm)].map(([, block]) => block);
}

// NIMBARA_BLENDER=1 runs Blender too. Otherwise terrace.glb replaces its export, which saves CI 650 MB.
await test("docs/guides/blender.md leads from an export to walking, and a player shoots there", () => {
  const [script, exportCommands, checkCommands, worldFile, startCommands, ...rest] = readGuideBlocks();
  assert.deepEqual([startCommands, ...rest], ["nimbara init terrace\nnimbara up terrace\n"]); // As LocalCity does.
  const prepareFiles = (directory) => {
    const cwd = fs.mkdtempSync(`${directory}-guide-`);
    const env = { ...process.env, PATH: `${path.dirname(EXECUTABLE)}:${process.env.PATH}` };
    const runCommands = (commands) => execFileSync("bash", ["-ec", commands], { cwd, env, encoding: "utf8" });
    try {
      fs.symlinkSync(directory, `${cwd}/terrace`);
      fs.writeFileSync(`${cwd}/terrace.py`, script);
      if (process.env.NIMBARA_BLENDER) runCommands(exportCommands);
      else fs.cpSync(new URL("terrace.glb", import.meta.url), `${directory}/map/city.glb`);
      assert.match(runCommands(checkCommands), /Collision triangles +48\n/);
      fs.writeFileSync(`${directory}/world.toml`, worldFile);
    } finally {
      fs.rmSync(cwd, { recursive: true });
    }
  };
  return runInCity({ prepareFiles }, async (city, browser) => {
    const player = await new PlayerPage().open(browser, city, "ada");
    await player.waitForPixels("the red ramp", ([red, green, blue]) => red > 1.5 * green && green > blue);
    await player.holdKeyUntil("w", (_, y) => y === 19);
    await player.page.keyboard.press("w", { delay: 300 });
    const { x, y, z, correctionCount } = await player.readPose();
    assert.deepEqual([Math.abs(x), y, z, correctionCount], [0, 18.7, 3, 0], "the wall stops the character on the terrace");

    await player.turnCamera(Math.PI); // The wall is then between the character and the camera's usual position.
    await player.holdKeyUntil("w", (_, y) => y < 18);
    await player.waitForOwnFigure();

    const observer = await connectObserver(city, { x: 0, y: 11, z: 3 });
    try {
      fs.appendFileSync(`${city.directory}/world.toml`, '[types.pistol]\nkind = "item"\nweapon_damage = 30\nweapon_range_m = 30\n');
      await waitUntil("the world has pistols", () => observer.world.types.has("pistol"));
      const ada = await waitUntil("ada is in view", () => [...observer.objects.values()].find(({ name }) => name === "ada"));
      const creation = await observer.sendAction({ target: ada.id, type: { case: "createObject", value: { typeName: "pistol" } } });
      assert.equal(creation.code, "ok");
      await player.waitForText("#hints", "Shoot");
      // The observer is straight ahead, between the horizon and the center of the window.
      await player.page.mouse.click(480, 230, { button: "right" });
      await waitUntil("the shot has hit", () => observer.self.health === 70);

      // The page draws a saved posture, so the own figure stands for any other.
      const findShirtRow = async () => (await player.readPixelColumn()).findIndex(isOwnShirt);
      const standingRow = await findShirtRow();
      await player.pressKey("x");
      await waitUntil("another client sees the crouch", () => ada.posture.animationState[0] === 1);
      await waitUntil("the page draws the crouch", async () => (await findShirtRow()) > standingRow + 5, TIMEOUT_MS);

      await player.page.keyboard.down("w");
      await waitUntil("the character reports poses", () => ada.velocity.y < 0);
      await observer.actions.teleport({ x: -20, y: 18 }, ada);
      await waitUntil("the page has followed the teleport", async () => (await player.readPose()).x < -19);
      await player.page.keyboard.up("w");
    } finally {
      observer.abortSession();
    }

    const mapPage = await browser.newPage({ viewport: { width: 800, height: 600 } });
    await mapPage.goto(new URL("/", player.page.url()).href);
    // The terrace is north of the center, and brighter than the ground in the south.
    const isTerraceDrawn = () => {
      const canvas = globalThis.document.getElementById("map");
      const side = Math.min(canvas.width, canvas.height);
      const readBlue = (offset) => canvas.getContext("2d").getImageData(canvas.width / 2, canvas.height / 2 + offset * side, 1, 1).data[2];
      return readBlue(-0.22) > readBlue(0.22) + 10;
    };
    await waitUntil("the map draws the level", () => mapPage.evaluate(isTerraceDrawn), TIMEOUT_MS);
    await mapPage.close();

    execFileSync(EXECUTABLE, ["generate-level", `${city.directory}/other.glb`]);
    fs.renameSync(`${city.directory}/other.glb`, `${city.directory}/map/city.glb`);
    await player.holdKeyUntil("s", (_, y, z) => y > 21 && z === undefined);
    assert.deepEqual(player.errors, []);
  });
});
