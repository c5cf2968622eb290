// `import` accepts an account that a spreadsheet has rounded, unless it has Excel's usual form. LibreOffice Calc
// saves the Steam ids 76561197960287930 and 76561197960287931 as 7.65611979602879E+016, with three exponent digits. Both
// players become characters of one account that nobody can log in to, and a corrected file changes nothing.
// With --whole the account is 1E+18, as Excel saves a Discord id whose leading digits round to 1.00000.
// With --field the rounded Discord id is in a text field.
// --control omits those forms: the account is 7.65612E+16.
// Variants: --whole --field
import { IS_CONTROL, expectEqual, hasOption } from "../../harness/index.js";
import { importFiles, queryExport, startImportCluster } from "../../harness/import_support.js";

const cluster = await startImportCluster();
const [account, discordId] = IS_CONTROL ? ["7.65612E+16", ""]
  : hasOption("--whole") ? ["1E+18", ""] : hasOption("--field") ? ["ada", "8.03511E+16"] : ["7.65611979602879E+016", ""];
const { stdout, stderr } = await importFiles(cluster, {
  "characters.csv": `type,id,account,name,balance,fields.discord_id
character,1,${account},Ada,1520,${discordId}
character,2,${account},Bob,35,${discordId}\n`,
});
console.log(stdout, stderr);
expectEqual("the characters that a file with rounded ids has created",
  await queryExport(cluster, "SELECT account, number, discord_id FROM characters JOIN fields_character USING (id)"), []);
