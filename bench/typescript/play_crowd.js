// Usage: node bench/typescript/play_crowd.js [--built-in] [--profile FILE]
// Measures the game page's script time in a plaza of 400 walking, named people with a model of 57 joints, a hat and a
// jacket, or with --built-in the page's own figures. The city has separate processes and TLS. The time is the CPU time of
// the page's thread, so other load on the machine changes it little. It also times an empty profile's start at 50 Mbit/s.
import fs from "node:fs";
import { parseArgs } from "node:util";
import { DESKTOP, runInDeployedCity } from "../../tests/system/play/deployed_city.js";
import { makeWardrobeFiles } from "../../tests/system/play/generated_assets.js";
import { PlayerPage } from "../../tests/system/play/player_page.js";
import { makeWorldFile } from "../../tests/system/reproductions/harness/worlds.js";

const PERSON_COUNT = 400;
const RUN_COUNT = 3;
const FRAME_COUNT = 150;
const { values } = parseArgs({ options: { "built-in": { type: "boolean" }, profile: { type: "string" } } });

const appearance = `model = "client/models/person.glb"
clips = { idle = "Idle", walk = "Walk", run = "Run" }
attachments = { hat = "mixamorig:Head", top = "Spine" }`;
const placements = Array.from({ length: PERSON_COUNT }, (_, index) =>
  `p${index} = { type = "citizen", name = "Citizen ${index}", position_m = [${31 + 2 * (index % 20)}, ${52 + 2 * Math.floor(index / 20)}], ` +
  "route = { speed_mps = 1.4, wander_radius_m = 4 } }");
const tables = `[types.citizen]
kind = "npc_pedestrian"
${values["built-in"] ? "" : appearance}
fields.hat = { type = "text", visibility = "public", default = "top_hat" }
fields.top = { type = "text", visibility = "public", default = "jacket" }
[placements]
${placements.join("\n")}`;

await runInDeployedCity({ "world.toml": makeWorldFile(tables, 200), ...makeWardrobeFiles() }, async (city) => {
  const player = await new PlayerPage().loadUrl(city.browser, "about:blank", DESKTOP);
  const session = await player.page.context().newCDPSession(player.page);
  await session.send("Network.enable");
  await session.send("Network.emulateNetworkConditions", { offline: false, latency: 30, downloadThroughput: 50e6 / 8, uploadThroughput: 10e6 / 8 });
  await player.page.goto(`${city.url}#token=${city.cluster.makeToken("ada")}`);
  await player.waitForText("#hints", "Walk");
  await player.holdKeyUntil("w", (_, y) => y > 50);
  console.log(`walking ${(await player.page.evaluate(() => performance.now())).toFixed(0)} ms after the navigation`);

  await session.send("Performance.enable", { timeDomain: "threadTicks" });
  const readMetrics = async () => Object.fromEntries((await session.send("Performance.getMetrics")).metrics.map(({ name, value }) => [name, value]));
  await player.waitForFrames(FRAME_COUNT); // The models load, and the compiler warms up.
  await player.saveScreenshot("crowd");
  if (values.profile) await session.send("Profiler.enable").then(() => session.send("Profiler.start"));
  for (let index = 0; index < RUN_COUNT; ++index) {
    const start = await readMetrics();
    const duration = await player.waitForFrames(FRAME_COUNT);
    const end = await readMetrics();
    const formatTime = (name) => `${((1000 * (end[name] - start[name])) / FRAME_COUNT).toFixed(2)} ms`;
    console.log(`per frame: ${formatTime("ScriptDuration")} of script, ${formatTime("TaskDuration")} of all tasks; ${((1000 * FRAME_COUNT) / duration).toFixed(0)} frames/s`);
  }
  if (values.profile) fs.writeFileSync(values.profile, JSON.stringify((await session.send("Profiler.stop")).profile));
});
