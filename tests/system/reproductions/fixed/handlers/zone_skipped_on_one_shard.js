// Zone handlers are skipped when the leader pauses for 200 ms at a driver's handoff, or with --overload
// while timers overload its partition. --control omits the pauses or the timers.
// Variants: --overload
// Takes about 100 s.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, hasOption, makeWorldFile, pollCondition, requireOk, sleep, waitUntil } from "../../harness/index.js";

const isOverload = hasOption("--overload");
const minX = isOverload ? 100 : 970;
const zoneNames = Array.from({ length: 25 }, (_, index) => `gate_${index}`);
const makeScript = (iterationCount) => `
${zoneNames.map((name) => `nimbara.on_zone_enter("${name}", function(player, zone) player.fields.entered[zone] = true end)`).join("\n")}
nimbara.define_action("clear_entered", function(player) player.fields.entered = {} end)
nimbara.define_action("get_entered", function(player) return player.fields.entered end)
nimbara.define_action("start_timers", function()
  for index = 1, 50 do nimbara.set_timer(nimbara.create_object("prop", { position = { x = 100 + index, y = 80 } }), "consume_cpu", 0.05) end
end)
nimbara.on_timer("consume_cpu", function(prop)
  local sum = 0
  for index = 1, ${iterationCount} do sum = sum + index end
  nimbara.set_timer(prop, "consume_cpu", 0.05)
end)`;
const world = makeWorldFile(`
${zoneNames.map((name, index) => `[zones.${name}]\narea_m = [${minX + 3 * index}, 0, ${minX + 3 * index + 3}, 200]`).join("\n")}
[types.character.fields]
entered = { type = "table" }
[placements.car]
type = "vehicle"
position_m = [51, 50]`).replace("2000, 2000", "2000, 400");
const cluster = await Cluster.start({ nodeCount: isOverload ? 1 : 2, files: { "world.toml": world, "scripts/main.lua": makeScript(400_000) } });
const driver = await cluster.connectClient("driver", { claims: { privileged: true } });
await requireOk(driver.actions.mount(await findObject(driver, "player_vehicle")));
for (let count = 0; isOverload && !IS_CONTROL && count < 16; ++count) await callAction(driver, "start_timers");
await sleep(3000);
for (let round = 0; round < (isOverload ? 1 : 30); ++round) {
  await requireOk(driver.actions.teleport({ x: minX - 10, y: 50 }));
  await sleep(1000);
  await callAction(driver, "clear_entered");
  const leaderName = await cluster.findLeaderName();
  driver.move({ x: 50, y: 0 }); // 2.5 m per step, so a step ends in each zone.
  if (!IS_CONTROL && !isOverload) {
    // The partitions meet at x = 1000, and the handoff starts 16 m past that.
    while (driver.location.x < 1011 + 2 * (round % 3)) await sleep(1);
    cluster.sendSignal(leaderName, "SIGSTOP");
    await sleep(200);
    cluster.sendSignal(leaderName, "SIGCONT");
  }
  await waitUntil("the driver has passed the last zone", () => driver.location.x > minX + 3 * zoneNames.length + 3);
  driver.move({ x: 0, y: 0 });
  // Without the timers' cost, every queued zone handler runs.
  if (isOverload) await cluster.applyFiles({ "scripts/main.lua": makeScript(1) });
  await pollCondition(async () => Object.keys(await callAction(driver, "get_entered")).length === zoneNames.length, 30_000);
  const entered = await callAction(driver, "get_entered");
  expectEqual("the list of zones without on_zone_enter", zoneNames.filter((name) => !entered[name]), []);
}
