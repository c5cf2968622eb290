// A copy of a template that an edit adds, as the client library sees it.
import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { Client, findLevel, getDefinedInstance } from "@nimbara/client";
import { makeBoxLevel } from "../reproductions/harness/box_level.js";
import { LocalCity, waitUntil } from "./local_city.js";

const WORLD = `bounds_m = [0, 0, 40, 40]
spawn_points = [{ position_m = [5, 5] }]
`;
const TEMPLATE = `buildings = [{ instance = "flat", area_m = [22, 0, 23, 40], height_m = 9 }]
instances.flat = { id = 2, level = "flat.gltf", is_template = true, exit = { position_m = [30, 8] } }
`;
const SCRIPT = `
nimbara.define_action("rent", function(player)
  local position = {x = 20, y = 20, z = 9, instance = nimbara.create_instance("flat")}
  position.z = nimbara.get_ground_height(position)
  nimbara.teleport(player, position)
  return position.instance
end)
nimbara.define_action("move_out", function(player) nimbara.delete_instance(player.position.instance) end)
`;

test("a client finds the name, the level and the walls of a copy, and leaves it at its deletion", async () => {
  const city = new LocalCity();
  const writeFile = (name, text) => fs.writeFileSync(path.join(city.directory, name), text);
  let client;
  try {
    fs.mkdirSync(path.join(city.directory, "scripts"));
    writeFile("scripts/main.lua", SCRIPT);
    writeFile("flat.gltf", makeBoxLevel([{ name: "Stage", size: [10, 10, 2], center: [20, 20, 1] }]));
    writeFile("world.toml", WORLD);
    await city.start({ initOptions: ["--replica-count", "1", "--simulation-node-count", "1"], upOptions: ["--no-console"] });
    client = await Client.connect({ gateways: city.gateways, token: await city.createToken("ada") });
    assert.equal(getDefinedInstance(client.world, 0).name, "city");
    assert.equal((await client.actions.call("rent")).code, "script_error");

    writeFile("world.toml", WORLD + TEMPLATE);
    await waitUntil("up applies the template", () => city.output.includes("Version 1 is in effect") && client.world.instances.has(2));
    const { detail: instance } = await client.actions.call("rent");
    await waitUntil("the client is in the copy", () => client.location.instance === instance);
    assert.equal(instance, 2 * 2 ** 24);
    assert.deepEqual(getDefinedInstance(client.world, instance), { id: 2, name: "flat", isTemplate: true });
    assert.equal((await client.downloadLevel(findLevel(client.world, instance))).byteLength, client.world.levels.get(2).byteCount);

    client.move({ x: 3, y: 0 });
    await waitUntil("the character reaches the wall", () => client.location.x > 21.5);
    client.move({ x: 0, y: 0 });
    await client.confirmMove();
    assert.ok(client.location.x <= 22 && Math.abs(client.location.z - 2) < 0.1, JSON.stringify(client.location));

    assert.equal((await client.actions.call("move_out")).code, "ok");
    await waitUntil("the client is in the city", () => client.location.instance === 0);
    assert.deepEqual([client.location.x, client.location.y], [30, 8]);
    assert.equal(findLevel(client.world, 0), undefined);
  } finally {
    client?.abortSession();
    await city.stop();
  }
});
