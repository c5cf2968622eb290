// World files that several scripts use.
import fs from "node:fs";
import { fileURLToPath } from "node:url";

// With two shards the border is at x = sideM / 2. With four, district 0 is the southwest, 1 the
// northwest, 2 the southeast and 3 the northeast.
export const makeWorldFile = (tables = "", sideM = 2000) =>
  `bounds_m = [0, 0, ${sideM}, ${sideM}]\n[new_character]\nbalance = 500\n[[spawn_points]]\nposition_m = [50, 50]\n${tables}\n`;

export const COMMON_SCRIPT = `
nimbara.define_action("ping", function() end)
nimbara.define_action("travel", function(player, position) nimbara.teleport(player, position) end)
nimbara.define_action("mint", function(player, values) return nimbara.mint_item(player, values.type, values.quantity) end)
`;

export const ALLOWLIST_FILES = { "world.toml": `is_allowlist_required = true\n${makeWorldFile()}`, "scripts/common.lua": COMMON_SCRIPT };

// NPC vehicles that drive back and forth between x = 970 and x = 1030, near y = 500.
export function makeBorderTraffic(vehicleCount) {
  return Array.from({ length: vehicleCount }, (_, index) => {
    const y = 480 + (index % 40);
    const waypoints = Array.from({ length: 200 }, (_, waypointIndex) => `[${waypointIndex % 2 ? 970 : 1030}, ${y}]`);
    return `[placements.car${index}]\ntype = "npc_vehicle"\nposition_m = [${970 + (index % 59)}, ${y}]\n` +
      `route = { speed_mps = ${20 + (index % 79) / 2}, waypoints_m = [${waypoints}] }\n`;
  }).join("");
}

// Cars whose plates are unique keys.
export const PLATE_WORLD = {
  tables: '[types.car]\nkind = "vehicle"\n[types.car.fields]\noutcome = { type = "text" }',
  script: `
local function create_car(player, plate)
  local car = nimbara.create_object("car", {position = player})
  nimbara.claim_key(car, plate)
  return car
end
nimbara.define_action("create_car", create_car)
nimbara.define_action("delete_car", function(_, car) nimbara.delete_object(car) end)
nimbara.define_action("replace_car", function(player, plate)
  nimbara.delete_object(nimbara.find_by_key(plate))
  return create_car(player, plate)
end)
nimbara.on_key_claim(function(car, _, is_claimed) car.fields.outcome = is_claimed and "granted" or "refused" end)
nimbara.define_action("get_outcome", function(_, car) return car.fields.outcome end)`,
};

// Returns the contents by relative path.
export function readExampleCity() {
  const directory = new URL("../../../../examples/city/", import.meta.url);
  const names = fs.readdirSync(fileURLToPath(directory), { recursive: true }).filter((name) => /\.(toml|lua)$/.test(name));
  return Object.fromEntries(names.map((name) => [name, fs.readFileSync(new URL(name, directory), "utf8")]));
}

// The example city with a side of 2,000 m, and with the action "travel".
export function readEnlargedExampleCity() {
  const files = readExampleCity();
  files["world.toml"] = files["world.toml"].replace("[0, 0, 240, 240]", "[0, 0, 2000, 2000]");
  files["scripts/travel.lua"] = 'nimbara.define_action("travel", function(player, position) nimbara.teleport(player, position) end)';
  return files;
}

export const PAYMENT_SCRIPT = `nimbara.define_action("pay", function(_, _, player) nimbara.mint_money(player, 100) end,
  { is_privileged = true, allows_remote_target = true })`;

// It needs the item types "bag" and "ring".
export const RING_BAG_SCRIPT = `
nimbara.define_action("create_bag", function(player, count)
  local bag = nimbara.mint_item(player, "bag")
  for index = 1, count do nimbara.mint_item(bag, "ring").name = "Engraved silver ring " .. index end
  return bag
end)`;
