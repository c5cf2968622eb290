// The city. Its center is the corner of four districts, and the play area is wider than a view.
import fs from "node:fs";

export const CENTER_M = 1000;
export const PLAYER_COUNT = 36;
export const GROUP_COUNT = 4;
export const ROW_TYPES = { note: "record", cart: "npc_vehicle" };

// Each edit replaces the index "added". Every third one also migrates the rows.
export function makeWorldFiles(editCount) {
  const version = 1 + Math.floor(editCount / 3);
  const types = Object.entries(ROW_TYPES).map(([name, kind]) => `
[types.${name}]
kind = "${kind}"
version = ${version}
${["group", "token", "revision", "score"].map((field) => `fields.${field} = { type = "integer", visibility = "public" }`).join("\n")}
fields.secret = { type = "text" }
indexes.by_token = { fields = ["group", "token"] }
indexes.by_score = { fields = ["group", "score"] }
indexes.added = { fields = ["group", "score", "${editCount % 2 ? "token" : "revision"}"] }`);
  return {
    "world.toml": `bounds_m = [0, 0, ${2 * CENTER_M}, ${2 * CENTER_M}]
spawn_points = [{ position_m = [${CENTER_M}, ${CENTER_M}] }]
channels.radio = { is_open = true }
[types.character]
fields.secret = { type = "text", visibility = "controller" }
${types.join("")}`,
    "scripts/rules.lua": fs.readFileSync(new URL("rules.lua", import.meta.url), "utf8"),
    "scripts/migrations.lua": Object.keys(ROW_TYPES)
      .map((name) => `for version = 2, ${version} do nimbara.define_migration("${name}", version, function() end) end\n`).join(""),
  };
}
