// A field becomes personal after a backup, and a user is then erased. A restore of that backup applies the erasure list
// with the backup's definition, so the field's value returns, and it stays after `apply` has made the field personal again.
// --control declares the field as personal before the backup.
import { awaitPresentBackup, awaitRestorableTime, defineContinuousBackup, restoreCluster, startBackup } from "../../harness/backup.js";
import { COMMON_SCRIPT, Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireCommand, sleep } from "../../harness/index.js";

const makeFiles = (isPersonal) => ({
  "world.toml": makeWorldFile(`[types.character.fields]\nemail = { type = "text"${isPersonal ? ", is_personal = true" : ""} }`),
  "scripts/common.lua": COMMON_SCRIPT,
  "scripts/main.lua": `
nimbara.define_action("set_email", function(player, email)
  player.fields.email = email
  return player.id
end)
nimbara.define_action("get_email", function(_, id) return nimbara.get_object(id).fields.email end)`,
});
const cluster = await Cluster.start({ hasConsole: true, files: makeFiles(IS_CONTROL) });
const backupDirectory = defineContinuousBackup(cluster);
await startBackup(cluster);
const [ada, bob] = await cluster.connectClients("ada", "bob");
const id = await callAction(ada, "set_email", "ada@example.org");
await ada.logout();
const time = await awaitPresentBackup(backupDirectory);

await cluster.applyFiles(makeFiles(true));
await requireCommand("staff", "erase", "ada", cluster.directory);
if ((await callAction(bob, "get_email", id)) !== "") throw new Error("the erasure has kept the field in the original city");
await bob.logout();
await awaitRestorableTime(backupDirectory);

await restoreCluster(cluster, backupDirectory, "--at", time);
await cluster.applyFiles(makeFiles(true));
await sleep(3000); // The console would repeat an incomplete erasure in this time.
expectEqual("the erased user's personal field after the restore", await callAction(await cluster.connectClient("bob"), "get_email", id), "");
