// Without a fault, on one shard, an edit migrates a public price from dollars to cents. While the node still migrates its objects,
// find_nearby gives the edited script the former values, so a confirmed purchase costs 5 cents instead of 500.
// --control reads the price from the entry's object.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile } from "../../harness/index.js";

const PLACEMENTS = Array.from({ length: 400 }, (_, index) =>
  `[placements.pump${index}]\ntype = "pump"\nposition_m = [${41 + (index % 20)}, ${41 + Math.floor(index / 20)}]\n`).join("");
const makeTables = (version) =>
  `[types.pump]\nkind = "prop"\nversion = ${version}\nfields.price = { type = "integer", visibility = "public", default = 5 }\n${PLACEMENTS}`;

const cluster = await Cluster.start({ tables: makeTables(1), script: 'nimbara.define_action("refuel", function() end)' });
const player = await cluster.connectClient("ada", { claims: { privileged: true } });
// The loop lengthens the migration, as more objects would.
const edit = cluster.applyFiles({ "world.toml": makeWorldFile(makeTables(2)), "scripts/main.lua": `
nimbara.define_migration("pump", 2, function(fields)
  for _ = 1, 500000 do end
  fields.price = fields.price * 100
end)
nimbara.define_action("refuel", function(player)
  local pumps = nimbara.find_nearby(player, 30, {type = "pump"})
  local price = math.huge
  for index = 1, #pumps, 20 do price = math.min(price, pumps[index]${IS_CONTROL ? ".object" : ""}.fields.price) end
  nimbara.burn_money(player, price)
  return price
end)` });
let price;
while (!price) price = await callAction(player, "refuel");
await edit;
expectEqual("the price in cents that the edited script has charged", price, 500);
