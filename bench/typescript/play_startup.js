// Usage: node bench/typescript/play_startup.js [LEVEL_FILE]
// Times the play page from an empty browser profile until its character has moved, and then counts
// its frames. Without LEVEL_FILE it plays in the demo city with 300 bots.
import fs from "node:fs";
import { launchBrowser, PlayerPage } from "../../tests/system/play/player_page.js";
import { LocalCity } from "../../tests/system/typescript/local_city.js";

const RUN_COUNT = 3;
const WORLD = `bounds_m = [0, 0, 2048, 2048]
level = { file = "level.glb", has_navmesh = false }
spawn_points = [{ position_m = [896, 808] }]
`;

async function countFrames(durationMs) {
  let frameCount = 0;
  for (const endTime = performance.now() + durationMs; performance.now() < endTime; ++frameCount) {
    await new Promise(globalThis.requestAnimationFrame);
  }
  return `${(1000 * frameCount) / durationMs} frames/s at a width of ${globalThis.document.getElementById("scene").width} px`;
}

const [levelFile] = process.argv.slice(2);
const city = new LocalCity();
try {
  if (levelFile) {
    fs.cpSync(levelFile, `${city.directory}/level.glb`);
    fs.writeFileSync(`${city.directory}/world.toml`, WORLD);
  }
  await city.start(levelFile ? {} : { initOptions: ["--demo"], upOptions: ["--bots", "300"] });
  for (let index = 0; index < RUN_COUNT; ++index) {
    const browser = await launchBrowser();
    try {
      const player = await new PlayerPage().open(browser, city, `guest${index}`);
      const [, startY] = await player.readPosition();
      await player.page.keyboard.down("w");
      const hasMoved = (y) => globalThis.document.getElementById("position").textContent.split(", ")[1] > y && performance.now();
      const walkingTime = await (await player.page.waitForFunction(hasMoved, startY)).jsonValue();
      await player.page.keyboard.up("w");
      await player.page.evaluate(countFrames, 3000); // The resolution adapts.
      console.log(`walking ${walkingTime.toFixed(0)} ms after the navigation; ${await player.page.evaluate(countFrames, 4000)}`);
    } finally {
      await browser.close();
    }
  }
} finally {
  await city.stop();
}
