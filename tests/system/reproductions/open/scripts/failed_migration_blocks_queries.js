// One record whose migration fails blocks the queries of its type. In --control every migration succeeds.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, makeWorldFile } from "../../harness/index.js";

const makeTables = (version) =>
  `[types.note]\nkind = "record"\nversion = ${version}\nfields.number = { type = "integer" }\nindexes.by_number = { fields = ["number"] }`;
const SCRIPT = `
nimbara.define_action("create_notes", function()
  for number = 1, 3 do nimbara.create_object("note", {fields = {number = number}}) end
end)
nimbara.define_action("find_note", function() return #nimbara.query_index("note", "by_number", {equal = {number = 1}}) end)`;

const cluster = await Cluster.start({ tables: makeTables(1), script: SCRIPT });
const ada = await cluster.connectClient("ada");
await callAction(ada, "create_notes");
await cluster.applyFiles({
  "world.toml": makeWorldFile(makeTables(2)),
  "scripts/migration.lua": `nimbara.define_migration("note", 2, function(fields) assert(fields.number ~= ${IS_CONTROL ? 0 : 3}) end)`,
});
expectEqual("the result of a query for another record, within 10 s", await awaitResultCode(ada.actions.call("find_note"), 10_000), "ok");
