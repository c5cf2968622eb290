// The machine's clock is one hour ahead when a user registers, and is corrected before the user's erasure. The line of erasures.txt
// then has an earlier time than the registration, so a restore takes the user for a new one, although the line's city, id and
// checksum match. The erased name and personal field return. --control omits the clock's step.
import fs from "node:fs";
import { restoreCluster } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, sleep } from "../../harness/index.js";
import { preloadClockLibrary, setClockOffset } from "../../harness/wall_clock.js";

const cluster = await Cluster.start({
  hasConsole: true,
  configureProcesses: preloadClockLibrary,
  tables: '[types.character.fields]\nemail = { type = "text", is_personal = true }',
  script: `nimbara.define_action("set_email", function(player, email)
  player.fields.email = email
  return player.id
end)
nimbara.define_action("get_email", function(_, id) return nimbara.get_object(id).fields.email end)`,
});
const backupDirectory = `${cluster.directory}-backups`;
process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true }));
if (!IS_CONTROL) setClockOffset(cluster, 3_600_000);
const ada = await cluster.connectClient("ada");
const id = await callAction(ada, "set_email", "ada@example.org");
await ada.logout();
setClockOffset(cluster, 0);
await cluster.waitForHistory(await cluster.connectClient("bob"));
await requireCommand("backup", cluster.directory, "-o", `${backupDirectory}/before.backup`);
console.log(await requireCommand("staff", "erase", "ada", cluster.directory));
await requireCommand("backup", cluster.directory, "-o", `${backupDirectory}/after.backup`); // It copies the list.
console.log(fs.readFileSync(`${backupDirectory}/erasures.txt`, "utf8"));

cluster.environments.clear();
await restoreCluster(cluster, `${backupDirectory}/before.backup`);
await sleep(3000); // The console would complete an erasure in this time.
const email = await callAction(await cluster.connectClient("bob"), "get_email", id);
const hasAccount = (await cluster.callApi("object?object=ada")).status === 200;
expectEqual("the erased user after the restore", { email, hasAccount }, { email: "", hasAccount: false });
