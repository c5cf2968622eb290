// Usage: node bench/typescript/play_startup.js [LEVEL_FILE]
// Times the play page from an empty browser profile until its character is drawn and has moved, and then counts
// its frames. Without LEVEL_FILE it plays in the demo city with 300 bots.
import fs from "node:fs";
import { launchBrowser, PlayerPage } from "../../tests/system/play/player_page.js";
import { LocalCity } from "../../tests/system/typescript/local_city.js";

const RUN_COUNT = 3;
const FRAME_COUNT = 60;
const WORLD = `bounds_m = [0, 0, 2048, 2048]
level = { file = "level.glb", has_navmesh = false }
spawn_points = [{ position_m = [896, 808] }]
`;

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
      await player.waitForOwnFigure();
      const hasMoved = (y) => globalThis.document.getElementById("position").textContent.split(", ")[1] > y && performance.now();
      const walkingTime = await (await player.page.waitForFunction(hasMoved, startY)).jsonValue();
      await player.page.keyboard.up("w");
      await player.waitForFrames(FRAME_COUNT); // The resolution adapts.
      const frameRate = (1000 * FRAME_COUNT) / (await player.waitForFrames(FRAME_COUNT));
      console.log(`walking ${walkingTime.toFixed(0)} ms after the navigation; ${frameRate.toFixed(0)} frames/s`);
    } finally {
      await browser.close();
    }
  }
} finally {
  await city.stop();
}
