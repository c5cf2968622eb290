// `import` reads \N as absent, which only PostgreSQL's COPY and MySQL's INTO OUTFILE write, but keeps the other
// escapes of those files as text. A line break becomes the two characters \n, a backslash is doubled, and the name
// "Lucky" loses its quotes, without a message. The right result is the database's text, or a refusal.
// --control omits the dump's text format: the same rows are COPY's CSV.
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { importFiles, queryExport, startImportCluster } from "../../harness/import_support.js";

const cluster = await startImportCluster();
const columns = ["type", "id", "account", "name", "fields.biography", "fields.job"];
const { exitCode, stderr } = await importFiles(cluster, IS_CONTROL
  ? { "characters.csv": `${columns.join(",")}\ncharacter,1,CITY\\ada,"""Lucky""","Born in 1990.\nLikes cars \\o/",\n` }
  : { "characters.tsv": `${columns.join("\t")}\n${["character", "1", "CITY\\\\ada", '"Lucky"', "Born in 1990.\\nLikes cars \\\\o/", "\\N"].join("\t")}\n` });
console.log(stderr);
expectEqual("the imported characters",
  await queryExport(cluster, "SELECT account, name, biography, job FROM objects JOIN characters USING (id) JOIN fields_character USING (id)"),
  exitCode === 0 ? [{ account: "CITY\\ada", name: '"Lucky"', biography: "Born in 1990.\nLikes cars \\o/", job: "unemployed" }] : []);
