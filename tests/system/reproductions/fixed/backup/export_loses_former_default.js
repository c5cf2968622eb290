// A dormant record has the default of a field that the next version renames, and of one that changes from text to integer. The export has
// NULL and 0 for them, although it promises the values from before the migration. In --control the record has other values than the defaults.
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireCommand, sleep } from "../../harness/index.js";

const makeFiles = (version, fields, script) => ({
  "world.toml": makeWorldFile(`[types.loan]\nkind = "record"\nversion = ${version}\n${fields}`),
  "scripts/main.lua": script,
});
const values = IS_CONTROL ? [1201, "basics"] : [1200, "basic"];
const cluster = await Cluster.start({ files: makeFiles(1, 'fields.debt = { type = "integer", default = 1200 }\nfields.plan = { type = "text", default = "basic" }',
  `nimbara.define_action("borrow", function()
     nimbara.create_object("loan", {fields = {debt = 5, plan = "gold"}})
     return nimbara.create_object("loan", {fields = {debt = ${values[0]}, plan = "${values[1]}"}}) end)`) });
await callAction(await cluster.connectClient("ada"), "borrow");
await sleep(5000); // The records become dormant.
await cluster.applyFiles(makeFiles(2, 'fields.principal = { type = "integer" }\nfields.plan = { type = "integer" }',
  'nimbara.define_migration("loan", 2, function(fields) fields.principal, fields.debt, fields.plan = fields.debt, nil, #fields.plan end)'));
const exportFile = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", exportFile);
const rows = JSON.parse(execFileSync("sqlite3", ["-json", exportFile, "SELECT version, fields_loan.* FROM fields_loan JOIN objects USING (id) ORDER BY id"]));
console.log(rows);
expectEqual("version, debt and plan of the second record", [rows[1].version, rows[1].debt, rows[1].plan], [1, ...values]);
