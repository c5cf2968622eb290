// The city. Its center is the corner of four districts, and the play area is wider than a view.
import fs from "node:fs";
import { makeArenaLevel } from "./arena.js";

export const CENTER_M = 1000;
export const GROUP_COUNT = 4;
export const ROW_TYPES = { note: "record", cart: "npc_vehicle" };
export const VISITOR_SLOT_COUNT = 2;
export const MAX_HEALTH = 1_000_000;
export const COURIER = { count: 8, balance: 1000, parcelCount: 50 };
// One in each district, and out of view of the play area. Logins, imports and couriers are there.
export const OUTPOSTS_M = [[200, 200], [1800, 200], [1800, 1800], [200, 1800]];

const readWorldFile = (name) => fs.readFileSync(new URL(`world/${name}`, import.meta.url), "utf8");

// Each edit replaces the index "added". Every third one also migrates the rows.
export function makeWorldFiles(playerCount, editCount) {
  const version = 1 + Math.floor(editCount / 3);
  const rowTypes = Object.entries(ROW_TYPES).map(([name, kind]) => `
[types.${name}]
kind = "${kind}"
version = ${version}
${["group", "token", "revision", "score"].map((field) => `fields.${field} = { type = "integer", visibility = "public" }`).join("\n")}
fields.secret = { type = "text" }
indexes.by_token = { fields = ["group", "token"] }
indexes.by_score = { fields = ["group", "score"] }
indexes.added = { fields = ["group", "score", "${editCount % 2 ? "token" : "revision"}"] }`);
  const couriers = Array.from({ length: COURIER.count }, (_, index) => `
placements.courier_${index} = { type = "courier", unique_key = "courier:${index}", position_m = [${OUTPOSTS_M[index % OUTPOSTS_M.length]}], balance = ${COURIER.balance} }`);
  return {
    "world.toml": `bounds_m = [0, 0, ${2 * CENTER_M}, ${2 * CENTER_M}]
spawn_points = [${OUTPOSTS_M.map((position) => `{ position_m = [${position}] }`)}]
channels.radio = { is_open = true }
players.max_player_count = ${playerCount + VISITOR_SLOT_COUNT}
instances.arena = { id = 1, level = { file = "arena.gltf", has_navmesh = false } }
${couriers.join("")}
[types.character]
max_health = ${MAX_HEALTH}
fields.secret = { type = "text", visibility = "controller" }
fields.diary = { type = "text", is_personal = true }
${rowTypes.join("")}`,
    "arena.gltf": makeArenaLevel(CENTER_M),
    "world/types.toml": readWorldFile("types.toml"),
    ...Object.fromEntries(["players", "rows", "couriers"].map((name) => [`scripts/${name}.lua`, readWorldFile(`${name}.lua`)])),
    "scripts/migrations.lua": Object.keys(ROW_TYPES)
      .map((name) => `for version = 2, ${version} do nimbara.define_migration("${name}", version, function() end) end\n`).join(""),
  };
}
