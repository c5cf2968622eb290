// A level from its file to a client, through `up`, `apply`, a backup and a restore.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { createHash } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { after, test } from "node:test";
import { Client } from "@nimbara/client";
import { EXECUTABLE, LocalCity, waitUntil } from "./local_city.js";

const WORLD_TEXT = `bounds_m = [0, 0, 512, 512]
spawn_points = [{ position_m = [400, 128] }]
zones.roof = { area_m = [168, 40, 216, 78], min_z_m = 10 }
[level]
file = "map/city.glb"
`;
const SCRIPT_TEXT = `nimbara.define_action("measure_hill", function()
  return nimbara.get_ground_height({ x = 316, y = 196, z = 100 })
end)`;

const cities = [new LocalCity(), new LocalCity(), new LocalCity()];
const clients = [];
after(async () => {
  for (const client of clients) client.abortSession();
  for (const city of cities) await city.stop();
});

function runCommand(expectedStatus, ...commandLine) {
  const { status, stdout, stderr } = spawnSync(EXECUTABLE, commandLine, { encoding: "utf8" });
  assert.equal(status, expectedStatus, stdout + stderr);
  return stdout + stderr;
}

async function connectClient(city, account = "ada") {
  const token = await city.createToken(account);
  clients.push(await Client.connect({ gateways: city.gateways, token }));
  return clients.at(-1);
}

async function downloadVerifiedLevel(client) {
  const level = client.world.levels.get(0);
  const bytes = Buffer.from(await client.downloadLevel(level));
  assert.equal(bytes.length, level.byteCount);
  assert.equal(createHash("sha256").update(bytes).digest("hex"), level.hash);
  return level;
}

async function measureHill(client) {
  return (await client.actions.call("measure_hill")).detail;
}

test("a level is served, replaced live and restored from a backup", async () => {
  const [city, restoredCity] = cities;
  const getPath = (name) => path.join(city.directory, name);
  for (const name of ["map", "scripts"]) fs.mkdirSync(getPath(name));
  fs.writeFileSync(getPath("world.toml"), WORLD_TEXT);
  fs.writeFileSync(getPath("scripts/main.lua"), SCRIPT_TEXT);
  assert.match(runCommand(1, "validate", city.directory), /map\/city.glb: the file does not exist/);
  runCommand(0, "generate-level", getPath("map/city.glb"));
  runCommand(0, "generate-level", getPath("large.glb"), "--blocks-per-side", "2");
  runCommand(0, "validate", city.directory);

  const counts = ["--replica-count", "1", "--simulation-node-count", "2"];
  await city.start({ initOptions: ["--shard-count", "2", ...counts] });
  const client = await connectClient(city);
  const firstLevel = await downloadVerifiedLevel(client);
  assert.equal(firstLevel.floorHeight.toFixed(2), "-0.30"); // The undersides of the ramps.
  assert.equal(await measureHill(client), firstLevel.floorHeight);
  assert.deepEqual([client.world.zones[0].minZ, client.world.zones[0].maxZ], [10, Infinity]);
  assert.equal(client.world.definition.levels[0].navmesh, undefined);

  fs.writeFileSync(getPath("map/city.glb"), "glTF");
  await waitUntil("up refuses the file", () => city.output.includes("a GLB header is truncated"));
  fs.renameSync(getPath("large.glb"), getPath("map/city.glb"));
  await waitUntil("up applies the file", () => city.output.includes("Version 2 is in effect"));
  assert.equal(await measureHill(client), 12.125);
  await waitUntil("the client has it", () => client.world.levels.get(0).hash !== firstLevel.hash);
  const secondLevel = await downloadVerifiedLevel(client);
  assert.equal((await fetch(client.getLevelUrl(firstLevel))).status, 404);
  await assert.rejects(client.downloadLevel(firstLevel), /the world has no level/);

  assert.doesNotMatch(runCommand(0, "apply", city.directory), /Baking|Uploading/);
  runCommand(0, "backup", city.directory, "-o", getPath("city.backup"));
  await restoredCity.start({ backup: getPath("city.backup"), initOptions: counts });
  const restoredClient = await connectClient(restoredCity);
  assert.deepEqual(await downloadVerifiedLevel(restoredClient), secondLevel);
  assert.equal(await measureHill(restoredClient), 12.125);
});

const COMBAT_WORLD_TEXT = `bounds_m = [0, 0, 256, 256]
spawn_points = [{ position_m = [190, 50, 4.5] }]
level = "city.glb"
max_rewind_ms = 400
types.character.max_speed_mps = 12
types.pistol = { kind = "item", weapon_damage = 100, weapon_range_m = 50, attack_interval_ms = 100 }
placements.guard = { type = "npc_pedestrian", name = "Guard", max_health = 30, position_m = [180, 50, 3.5] }
placements.gate = { type = "door", width_m = 10, position_m = [195, 54, 3.5] }
`;
const COMBAT_SCRIPT_TEXT = `nimbara.define_action("prepare_attack", function(player, position)
  if position then nimbara.teleport(player, position) end
  nimbara.mint_item(player, "pistol")
end)
nimbara.on_incapacitation(function(target, hit)
  nimbara.emit_event("kill", { hit.attacker.account, hit.amount }, { channel = "*" })
end)`;

test("a player falls, jumps and stops at a gate, and only an attacker on the guard's deck gets the kill", async () => {
  const city = cities[2];
  fs.mkdirSync(path.join(city.directory, "scripts"));
  fs.writeFileSync(path.join(city.directory, "world.toml"), COMBAT_WORLD_TEXT);
  fs.writeFileSync(path.join(city.directory, "scripts/main.lua"), COMBAT_SCRIPT_TEXT);
  runCommand(0, "generate-level", path.join(city.directory, "city.glb"));
  await city.start({ initOptions: ["--replica-count", "1"] });
  const [ada, bob] = [await connectClient(city), await connectClient(city, "bob")];
  await waitUntil("ada lands on the deck", () => ada.location.z === 3.5);
  ada.jump();
  await waitUntil("ada jumps", () => ada.location.z > 3.5);
  ada.move({ x: 20, y: 0 });
  await waitUntil("ada stands at the gate", () => Math.abs(ada.location.x - 194.25) < 0.01 && ada.location.z === 3.5);
  assert.equal(ada.steering.maxSpeed, 12);
  assert.ok(ada.getPose(ada.self, performance.now() + 500).x < 194.6);

  const kills = [];
  ada.onEvent("kill", (kill) => kills.push(kill));
  await ada.actions.call("prepare_attack");
  await bob.actions.call("prepare_attack", { x: 176, y: 50 });
  const rayThroughDeck = { origin: { x: 176, y: 50, z: 1.5 }, direction: { x: 4, y: 0, z: 3 } };
  assert.equal((await bob.shoot(bob.privateState.inventory[0], rayThroughDeck)).code, "ok");
  const [pistol] = ada.privateState.inventory;
  assert.equal(pistol.attackIntervalMs, 100);
  assert.throws(() => ada.shoot(pistol, { direction: { x: 0, y: 0 } }), RangeError);
  assert.equal((await ada.shoot(pistol, { direction: { x: 0, y: 1 } })).code, "ok");
  await ada.shoot(pistol, { direction: { x: -1, y: 0 } });
  await waitUntil("the kill", () => kills.length > 0);
  assert.deepEqual(kills, [["ada", 30]]);
});
