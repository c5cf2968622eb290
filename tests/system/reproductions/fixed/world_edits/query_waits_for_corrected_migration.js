// A migration fails for one record, and its correction gives that record the queried key. A query that answered meanwhile, without
// the record or by its former key, would be wrong. --control applies the corrected migration first.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, sleep } from "../../harness/index.js";

const makeTables = (version) =>
  `[types.note]\nkind = "record"\nversion = ${version}\nfields.number = { type = "integer" }\nindexes.by_number = { fields = ["number"] }`;
const cluster = await Cluster.start({ tables: makeTables(1), script: `
nimbara.define_action("create_notes", function()
  for number = 1, 3 do nimbara.create_object("note", {fields = {number = number}}) end
end)
nimbara.define_action("count_notes", function() return #nimbara.query_index("note", "by_number", {equal = {number = 1}}) end)` });
const applyMigration = (statement) => cluster.applyFiles({
  "world.toml": makeWorldFile(makeTables(2)),
  "scripts/migration.lua": `nimbara.define_migration("note", 2, function(fields) if fields.number == 3 then ${statement} end end)`,
});
const ada = await cluster.connectClient("ada");
await callAction(ada, "create_notes");
await applyMigration(IS_CONTROL ? "fields.number = 1" : 'error("broken")');
const count = callAction(ada, "count_notes");
await sleep(1000);
await applyMigration("fields.number = 1");
expectEqual("the number of notes with the key 1", await count, 2);
