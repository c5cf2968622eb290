// An apply above 512 KiB, whose first record has a bakery and whose last has a well. With --control it is one record.
import { Cluster, IS_CONTROL, callAction, waitUntil } from "./index.js";

const TABLES = `
[types.bread]
kind = "item"
name = "Wholemeal bread"
[types.well]
kind = "prop"
[types.bakery]
kind = "shop"
fields.outcome = { type = "text" }`;

const SCRIPT = `
nimbara.on_create("bakery", function(shop)
  shop.fields.outcome = "missing"
  for _, object in ipairs(nimbara.find_nearby(shop, 5)) do
    if object.type == "well" then shop.fields.outcome = "found" end
  end
end)
nimbara.define_action("get_outcome", function() return nimbara.find_by_key("shop:first").fields.outcome end)`;

// Returns "found" if the bakery's on_create finds the well, and otherwise "missing".
export async function searchWellInOnCreate(additionalScript = "") {
  const cluster = await Cluster.start({ tables: TABLES, script: additionalScript + SCRIPT });
  const ada = await cluster.connectClient("ada");
  const shops = Array.from({ length: 1000 }, (_, index) =>
    `[placements.shop_${index}]\ntype = "shop"\nposition_m = [${500 + index}, 500]\nitems = [{ type = "bread", quantity = ${IS_CONTROL ? 1 : 300} }]\n`);
  await cluster.applyFiles({ "world/placements.toml": `
[placements.bakery]
type = "bakery"
unique_key = "shop:first"
position_m = [60, 50]
${shops.join("")}
[placements.well]
type = "well"
position_m = [62, 50]` });
  return waitUntil("on_create has run", () => callAction(ada, "get_outcome"));
}
