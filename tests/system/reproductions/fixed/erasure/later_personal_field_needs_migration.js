// After a user's erasure, an edit makes a record's text personal to a field that the edit's migration renames. The console reviews
// the completed erasures once, without the pending migrations of dormant records, so the erased user's text stays.
// --control keeps the subject field's name.
import { COMMON_SCRIPT, Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireCommand, sleep } from "../../harness/index.js";

const makeFiles = (version, subjectName, migration = "") => ({
  "world.toml": makeWorldFile(`[types.letter]\nkind = "record"\nversion = ${version}
fields.${subjectName} = { type = "object" }
fields.text = { type = "text"${version === 1 ? "" : `, personal_to = "${subjectName}"`} }`),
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
await requireCommand("staff", "erase", "ada", cluster.directory);
await sleep(5000); // The record becomes dormant.
await cluster.applyFiles(IS_CONTROL ? makeFiles(2, "author", 'nimbara.define_migration("letter", 2, function() end)') :
  makeFiles(2, "sender", `nimbara.define_migration("letter", 2, function(fields)
  fields.sender, fields.author = fields.author, nil
end)`));
await sleep(5000); // The console would erase the field in this time.
await callAction(bob, "read", id);
await sleep(5000); // Likewise, now that the record is migrated.
expectEqual("the erased user's personal field", await callAction(bob, "read", id), "");
