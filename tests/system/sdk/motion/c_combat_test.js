// Usage: node c_combat_test.js C_COMBAT_CLIENT. The C client wraps the C++ client, so this tests both.
import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";
import { promisify } from "node:util";
import { EXECUTABLE, LocalCity } from "../../typescript/local_city.js";

const WORLD_TEXT = `bounds_m = [0, 0, 256, 256]
spawn_points = [{ position_m = [110, 30] }]
level = { file = "city.glb", has_navmesh = false }
types.pistol = { kind = "item", weapon_damage = 30, weapon_range_m = 50, attack_interval_ms = 50 }
placements.guard = { type = "npc_pedestrian", name = "Guard", position_m = [120, 30] }
placements.bystander = { type = "npc_pedestrian", name = "Bystander", position_m = [112, 33] }
`;
const SCRIPT_TEXT = `nimbara.define_action("take_pistol", function(player)
  return nimbara.mint_item(player, "pistol")
end)`;

await test("the C client jumps, and its shot hits only the NPC on its ray", async () => {
  const city = new LocalCity();
  try {
    fs.mkdirSync(`${city.directory}/scripts`);
    fs.writeFileSync(`${city.directory}/world.toml`, WORLD_TEXT);
    fs.writeFileSync(`${city.directory}/scripts/main.lua`, SCRIPT_TEXT);
    execFileSync(EXECUTABLE, ["generate-level", `${city.directory}/city.glb`]);
    await city.start({ initOptions: ["--replica-count", "1", "--simulation-node-count", "1"] });
    const commandLine = [city.gateways[0], await city.createToken("ada")];
    const { stdout } = await promisify(execFile)(process.argv[2], commandLine, { timeout: 120_000 });
    const [, apex, state] = stdout.match(/^jumped (.*)\n(.*)\n$/);
    assert.ok(apex > 0 && apex < 1.04, `the jump was ${apex} m high`);
    assert.equal(JSON.parse(state).name, "Guard");
  } finally {
    await city.stop();
  }
});
