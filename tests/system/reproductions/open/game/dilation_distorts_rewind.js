// An NPC runs in a straight line, and its partition is dilated for 20 s. Shortly after the dilation's end, a shot at the
// position that the attacker saw 0.5 s earlier misses, although max_rewind_ms is 1,000. --control omits the dilation.
// With --onset, the dilation starts after 10 s of the run, and a shot at a position that is 4 s old hits.
// Variants: --onset
// Takes about 70 s.
// Needs an idle machine.
import { COMMON_SCRIPT, Cluster, IS_CONTROL, callAction, expectEqual, hasOption, makeWorldFile, requireOk, sleep, waitUntil } from "../../harness/index.js";
import { setScriptCost } from "../../harness/dilation.js";

const cluster = await Cluster.start({ files: {
  "world.toml": `max_rewind_ms = 1000\n${makeWorldFile('[types.rifle]\nkind = "item"\nweapon_damage = 1\nweapon_range_m = 300')}`,
  "scripts/common.lua": COMMON_SCRIPT,
  "scripts/main.lua": `
nimbara.define_action("create_runner", function()
  local runner = nimbara.create_object("npc_pedestrian", {position = {x = 20, y = 60}})
  nimbara.set_route(runner, 8, {{x = 1900, y = 60}})
  return runner
end)
nimbara.define_action("get_health", function(_, runner) return runner.health end)` } });
const client = await cluster.connectClient("ada", { claims: { privileged: true } });
const rifle = await callAction(client, "mint", { type: "rifle", quantity: 1 });

// Shoots at the saved position that was the latest one `ageMs` before the shot.
async function shootAtFormerPosition(id, ageMs) {
  const { x, y, z } = client.objects.get(id);
  await sleep(ageMs);
  const distanceM = client.objects.get(id).x - x;
  const direction = { x: x - client.self.x, y: y - client.self.y, z: -0.5 };
  await requireOk(client.shoot(rifle, { target: client.objects.get(id), targetPosition: { x, y, z }, direction }));
  await sleep(1500);
  const isHit = (await callAction(client, "get_health", id)) < 100;
  console.log(`The runner has advanced ${distanceM} m in ${ageMs} ms; ${isHit ? "hit" : "miss"}.`);
  return isHit;
}

if (hasOption("--onset")) {
  const runner = await callAction(client, "create_runner");
  await waitUntil("the runner has covered 80 m", () => client.objects.get(runner)?.x > 100);
  if (!IS_CONTROL) await setScriptCost(client, client.self.id, 1000);
  await sleep(1000);
  expectEqual("the hit of a position that is 4 s old", await shootAtFormerPosition(runner, 4000), false);
} else {
  // A stall of a busy machine can cause a miss too, so one hit in three rounds suffices.
  let isHit = false;
  for (let round = 0; round < 3 && !isHit; ++round) {
    if (!IS_CONTROL) await setScriptCost(client, client.self.id, 1000);
    const runner = await callAction(client, "create_runner");
    await waitUntil("the runner has covered 18 m", () => client.objects.get(runner)?.x > 38);
    await setScriptCost(client, client.self.id, 0);
    await sleep(200);
    isHit = await shootAtFormerPosition(runner, 500);
  }
  expectEqual("the hit of a position that is 0.5 s old, in any of three rounds,", isHit, true);
}
