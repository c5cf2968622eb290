// A new version changes a field's type. The export of a dormant record has neither its value from before the migration, as
// the manual says, nor the migrated one, but the field's default. --control reads the record, and so migrates it, first.
import { execFileSync } from "node:child_process";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireCommand, sleep } from "../../harness/index.js";

const makeFiles = (version, fieldType, migration = "") => ({
  "world.toml": makeWorldFile(`[types.loan]\nkind = "record"\nversion = ${version}\nfields.debt = { type = "${fieldType}" }`),
  "scripts/main.lua": `${migration}
nimbara.define_action("borrow", function() return nimbara.create_object("loan", {fields = {debt = 1200.5}}) end)
nimbara.define_action("get_debt", function(_, loan) return loan.fields.debt end)`,
});
const cluster = await Cluster.start({ files: makeFiles(1, "number") });
const client = await cluster.connectClient("ada");
const loan = await callAction(client, "borrow");
await sleep(5000); // The record becomes dormant.
await cluster.applyFiles(makeFiles(2, "integer", 'nimbara.define_migration("loan", 2, function(fields) fields.debt = math.floor(fields.debt) end)'));
if (IS_CONTROL) await callAction(client, "get_debt", loan);

const exportFile = `${cluster.directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", exportFile);
const [row] = JSON.parse(execFileSync("sqlite3", ["-json", exportFile, "SELECT version, debt FROM fields_loan JOIN objects USING (id)"]));
expectEqual("the exported row", row, row.version === 1 ? { version: 1, debt: 1200.5 } : { version: 2, debt: 1200 });
