// A spreadsheet in a German, Spanish or Italian locale saves semicolons, and writes 48200 in a column with thousands
// separators as 48.200. `import` refuses that for an integer, but silently reads it as 48.2 for a field of the type number
// and for a coordinate. The right result is 48200, or a refusal.
// --control omits the type number: the value is in the integer column balance.
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";
import { importFiles, queryExport } from "../../harness/import_support.js";

const cluster = await Cluster.start({ tables: '[types.character.fields]\nsavings = { type = "number" }' });
const { exitCode, stderr } = await importFiles(cluster, {
  "characters.csv": `type;account;${IS_CONTROL ? "balance" : "fields.savings"}\r\ncharacter;ada;950\r\ncharacter;zoe;48.200\r\n`,
});
console.log(stderr);
expectEqual("the imported savings", await queryExport(cluster, "SELECT savings FROM fields_character ORDER BY id"),
  exitCode === 0 ? [{ savings: 950 }, { savings: 48_200 }] : []);
