// The objects of a large apply are live before their on_create, which then overwrites confirmed writes.
// The apply is interrupted, unless --uninterrupted. --control acts only after the last apply.
// Variants: --uninterrupted
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[types.bread]
kind = "item"
name = "Wholemeal bread"
[types.bakery]
kind = "shop"
fields.tenant = { type = "text" }`, script: `
nimbara.on_create("bakery", function(shop) shop.fields.tenant = "vacant" end)
nimbara.define_action("rent", function() nimbara.find_by_key("shop:first").fields.tenant = "ada" end)
nimbara.define_action("get_tenant", function() return nimbara.find_by_key("shop:first").fields.tenant end)` });
const client = await cluster.connectClient("ada");
const shops = Array.from({ length: 16_000 }, (_, index) =>
  `[placements.shop_${index}]\ntype = "shop"\nposition_m = [${500 + (index % 1000)}, ${500 + index / 20}]\nitems = [{ type = "bread", quantity = 30 }]\n`);
cluster.writeFiles({ "world/placements.toml": `[placements.bakery]\ntype = "bakery"\nunique_key = "shop:first"\nposition_m = [52, 50]\n${shops.join("")}` });
cluster.commandLines.set("apply", ["apply", cluster.directory]);
cluster.startProcesses("apply");
await waitUntil("the third record is saved", () => cluster.readLog("apply").includes("version 3;"));
if (!hasOption("--uninterrupted") && cluster.isRunning("apply")) await cluster.stopProcesses("apply", "SIGINT");
if (IS_CONTROL) await cluster.applyFiles();
await callAction(client, "rent");
await waitUntil("the first apply has exited", () => !cluster.isRunning("apply"));
await cluster.applyFiles();
expectEqual("the tenant", await callAction(client, "get_tenant"), "ada");
