// A migration renames a record's personal field and its subject field. An erasure examines a dormant record without its
// pending migration, finds nothing, and reports completion. The next read migrates the record, with the erased user's text.
// --control reads the record, and so migrates it, before the erasure.
import { COMMON_SCRIPT, Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireCommand, sleep } from "../../harness/index.js";

const makeFiles = (version, subjectName, migration = "") => ({
  "world.toml": makeWorldFile(`[types.letter]\nkind = "record"\nversion = ${version}
fields.${subjectName} = { type = "object" }
fields.text = { type = "text", personal_to = "${subjectName}" }`),
  "scripts/common.lua": COMMON_SCRIPT,
  "scripts/main.lua": `${migration}
nimbara.define_action("write", function(player, text)
  return nimbara.create_object("letter", {fields = {${subjectName} = player, text = text}}).id
end)
nimbara.define_action("read", function(_, id) return nimbara.get_object(id).fields.text end)`,
});
const cluster = await Cluster.start({ hasConsole: true, files: makeFiles(1, "author") });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const id = await callAction(ada, "write", "Ada Quill, 12 Elm Street");
await sleep(5000); // The record becomes dormant.
await cluster.applyFiles(makeFiles(2, "sender", `nimbara.define_migration("letter", 2, function(fields)
  fields.sender, fields.author = fields.author, nil
end)`));
if (IS_CONTROL) await callAction(bob, "read", id);
console.log(await requireCommand("staff", "erase", "ada", cluster.directory));
expectEqual("the erased user's personal field", await callAction(bob, "read", id), "");
