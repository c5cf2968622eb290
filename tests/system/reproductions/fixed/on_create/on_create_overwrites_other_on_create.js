// The on_create of two placements registers each in a placed account, whose own on_create then resets the count. With --visible
// the registry is a prop of the same edit, and with --distant the placements are in another district. --control omits the reset.
// Variants: --visible --distant
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption } from "../../harness/index.js";

const isVisible = hasOption("--visible");
const cluster = await Cluster.start({ shardCount: hasOption("--distant") ? 2 : 1, tables: `
[types.stall]
kind = "prop"
[types.registry]
kind = "${isVisible ? "prop" : "account"}"
fields.stall_count = { type = "integer" }`, script: `
nimbara.on_create("registry", function(registry)
  ${isVisible ? "nimbara.find_nearby(registry, 10)" : ""}
  ${IS_CONTROL ? "" : "registry.fields.stall_count = 0"}
end)
nimbara.on_create("stall", function()
  local registry = nimbara.find_by_key("registry")
  registry.fields.stall_count = registry.fields.stall_count + 1
end)
nimbara.define_action("count_stalls", function() return nimbara.find_by_key("registry").fields.stall_count end)` });
await cluster.applyFiles({ "world/market.toml": `
[placements.first_stall]
type = "stall"
position_m = [1800, 60]
[placements.registry]
type = "registry"
unique_key = "registry"
${isVisible ? "position_m = [1800, 70]" : ""}
[placements.second_stall]
type = "stall"
position_m = [1800, 80]` });
expectEqual("the number of stalls", await callAction(await cluster.connectClient("ada"), "count_stalls"), 2);
