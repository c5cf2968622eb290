// The calls that wait for a kept on_create keep their order only per zone. --control has no error in on_create.
import { Cluster, IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";

const makeScript = (hasError) => `
nimbara.on_create("character", function() assert(not ${hasError}, "a bug in on_create") end)
local function record_visit(player, zone) table.insert(player.fields.visits, zone) end
nimbara.on_zone_enter("depot", record_visit)
nimbara.on_zone_enter("market", record_visit)
nimbara.define_action("list_visits", function(player) return player.fields.visits end)
nimbara.define_action("list_zones", function(player) return player.zones end)`;
const cluster = await Cluster.start({ script: makeScript(!IS_CONTROL), tables: `
[zones.depot]
area_m = [180, 180, 220, 220]
[zones.market]
area_m = [280, 180, 320, 220]
[types.character]
fields.visits.type = "table"` });
const client = await cluster.connectClient("ada");
const visitedZones = ["depot", "market", "depot"];
for (const zone of visitedZones) {
  await callAction(client, "travel", { x: zone === "depot" ? 200 : 300, y: 200 });
  await waitUntil(`the character is in ${zone}`, async () => (await callAction(client, "list_zones")).includes(zone));
}
await cluster.applyFiles({ "scripts/main.lua": makeScript(false) });
await waitUntil("every call has completed", async () => (await callAction(client, "list_visits")).length === visitedZones.length);
expectEqual("the order of the visits", await callAction(client, "list_visits"), visitedZones);
