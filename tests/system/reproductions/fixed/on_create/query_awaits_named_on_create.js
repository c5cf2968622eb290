// A named on_create is added for a type with dormant records in two districts. A query must list them as it leaves them. An import
// without --run-on-create must skip it.
import fs from "node:fs";
import { Cluster, callAction, expectEqual, requireCommand, sleep, teleportPlayer } from "../../harness/index.js";

const script = `nimbara.on_create("card", function(card) card.fields.points = card.fields.points + 1 end)
nimbara.define_action("create", function() nimbara.create_object("card") end)
nimbara.define_action("list", function()
  local points = {}
  for index, entry in ipairs(nimbara.query_index("card", "by_points")) do points[index] = entry.fields.points end
  return points
end)\n`;
const cluster = await Cluster.start({ shardCount: 2, script,
  tables: '[types.card]\nkind = "record"\nfields.points.type = "integer"\nindexes.by_points.fields = ["points"]' });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1900, 50);
for (const client of [ada, bob]) await callAction(client, "create");
expectEqual("the points after the first handler", await callAction(ada, "list"), [1, 1]);
await sleep(3000); // The records become dormant.

await cluster.applyFiles({ "scripts/main.lua": `${script}nimbara.on_create("card", function(card) card.fields.points = card.fields.points + 10 end, {name = "bonus"})` });

expectEqual("the points after the added handler", await callAction(ada, "list"), [11, 11]);
fs.writeFileSync(`${cluster.directory}/cards.csv`, "type,id,fields.points\ncard,1,500\n");
await requireCommand("import", cluster.directory, `${cluster.directory}/cards.csv`);
await callAction(bob, "create");
expectEqual("the points with a new and an imported record", await callAction(ada, "list"), [11, 11, 11, 500]);
