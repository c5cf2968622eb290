// After an imported user's erasure, a further import saved a record that is personal to that user. No erasure could remove it.
// --control omits the erasure.
import { Cluster, IS_CONTROL, expectEqual, requireCommand, runCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.deed]\nkind = "record"\nfields.owner = { type = "object" }\nfields.owner_name = { type = "text", personal_to = "owner" }' });
function importRows(...rows) {
  cluster.writeFiles({ "import/rows.jsonl": rows.map((row) => JSON.stringify(row)).join("\n") });
  return runCommand("import", cluster.directory, `${cluster.directory}/import/rows.jsonl`);
}
await importRows({ type: "character", id: "a", account: "ada", name: "Ada" }, { type: "character", id: "b", account: "bob", name: "Bob" });
if (!IS_CONTROL) {
  await cluster.requireApi("erase", { account: "ada" });
  await waitUntil("the erasure is complete", async () => (await requireCommand("staff", "log", "--command", "erased", cluster.directory)).includes("erased"));
}

const permittedRows = [{ type: "deed", id: "1", fields: { owner: "b", owner_name: "Bob" } }, { type: "deed", id: "2", fields: { owner: "a" } }];
const { exitCode, stderr } = await importRows(...permittedRows, { type: "deed", id: "3", fields: { owner: "a", owner_name: "Ada" } });
expectEqual("the refusal", { isRefused: exitCode !== 0, errors: stderr.match(/rows\.jsonl:.*/g) },
  IS_CONTROL ? { isRefused: false, errors: null } : { isRefused: true, errors: ['rows.jsonl:3: a field is personal to the character "a", whose user is erased'] });
expectEqual("the exit code without that row", (await importRows(...permittedRows)).exitCode, 0);
