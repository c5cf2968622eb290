// `apply` is killed between the records of an edit with 16,000 placements. No on_create then runs until the next apply, so actions on
// those objects fail. --control does not kill it.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, pollCondition, requireCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.bread]
kind = "item"
name = "Wholemeal bread"
[types.bakery]
kind = "shop"
fields.tenant = { type = "text" }`, script: `
nimbara.on_create("bakery", function(shop) shop.fields.tenant = "vacant" end)
nimbara.define_action("check_tenant", function() assert(nimbara.find_by_key("shop:first").fields.tenant == "vacant") end)` });
const client = await cluster.connectClient("ada");
const shops = Array.from({ length: 16_000 }, (_, index) =>
  `[placements.shop_${index}]\ntype = "shop"\nposition_m = [${500 + (index % 1000)}, ${500 + index / 20}]\nitems = [{ type = "bread", quantity = 30 }]\n`);
cluster.writeFiles({ "world/placements.toml": `[placements.bakery]\ntype = "bakery"\nunique_key = "shop:first"\nposition_m = [52, 50]\n${shops.join("")}` });
cluster.commandLines.set("apply", ["apply", cluster.directory]);
cluster.startProcesses("apply");
await waitUntil("the first record is saved", () => cluster.readLog("apply").includes("Applied the world files"));
if (!IS_CONTROL && cluster.isRunning("apply")) await cluster.stopProcesses("apply");
expectEqual("whether an action on the bakery succeeds within 40 s",
  await pollCondition(async () => (await awaitResultCode(client.actions.call("check_tenant"))) === "ok", 40_000), true);
assert.match(await requireCommand("apply", cluster.directory), /The world is up to date/);
