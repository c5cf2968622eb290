// A migration has renamed a record's subject field, and the record is still dormant and unmigrated in a backup. The later erasure
// clears it. A restore of the backup applies the erasure list without the migration and marks the erasure as complete, and the
// console's review skips unmigrated objects. So the erased user's text returns.
// --control reads the record, and so migrates it, before the backup.
import assert from "node:assert/strict";
import fs from "node:fs";
import { restoreCluster } from "../../harness/backup.js";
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
const backupDirectory = `${cluster.directory}-backups`;
process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true }));
const [ada, bob] = await cluster.connectClients("ada", "bob");
const id = await callAction(ada, "write", "Ada Quill, 12 Elm Street");
await sleep(5000); // The record becomes dormant.
await cluster.applyFiles(makeFiles(2, "sender", `nimbara.define_migration("letter", 2, function(fields)
  fields.sender, fields.author = fields.author, nil
end)`));
if (IS_CONTROL) await callAction(bob, "read", id);
await requireCommand("backup", cluster.directory, "-o", `${backupDirectory}/before.backup`);
await requireCommand("staff", "erase", "ada", cluster.directory);
console.log("the text in the original city:", JSON.stringify(await callAction(bob, "read", id)));
await bob.logout();
await requireCommand("backup", cluster.directory, "-o", `${backupDirectory}/after.backup`); // It copies the list.

await restoreCluster(cluster, `${backupDirectory}/before.backup`);
assert.equal((await cluster.callApi("object?object=ada")).status, 404);
await sleep(5000); // The console would complete the erasure in this time.
expectEqual("the erased user's personal field after the restore", await callAction(await cluster.connectClient("bob"), "read", id), "");
