// A new version renames one field of a dormant record, and changes another from text to integer. The export lacks the first value, and has
// 0 for the second. --control exports before the edit.
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireCommand, sleep } from "../../harness/index.js";

const makeFiles = (version, fields, script) => ({
  "world.toml": makeWorldFile(`[types.loan]\nkind = "record"\nversion = ${version}\n${fields}`),
  "scripts/main.lua": script,
});
const cluster = await Cluster.start({ files: makeFiles(1, 'fields.debt = { type = "integer" }\nfields.code = { type = "text" }',
  'nimbara.define_action("borrow", function() nimbara.create_object("loan", {fields = {debt = 1200, code = "007"}}) end)') });
await callAction(await cluster.connectClient("ada"), "borrow");
await sleep(5000); // The record becomes dormant.
if (!IS_CONTROL) {
  await cluster.applyFiles(makeFiles(2, 'fields.principal = { type = "integer" }\nfields.code = { type = "integer" }',
    'nimbara.define_migration("loan", 2, function(fields) fields.principal, fields.debt, fields.code = fields.debt, nil, 7 end)'));
}
const exportFile = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", exportFile);
const [{ version, debt, principal, code }] = JSON.parse(execFileSync("sqlite3", ["-json", exportFile, "SELECT * FROM fields_loan JOIN objects USING (id)"]));
expectEqual(`the values of version ${version}`, [version === 1 ? debt : principal, code], [1200, version === 1 ? "007" : 7]);
