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

const cities = [new LocalCity(), new LocalCity()];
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

async function connectClient(city) {
  const token = await city.createToken("ada");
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
  assert.equal(await measureHill(client), 0);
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
