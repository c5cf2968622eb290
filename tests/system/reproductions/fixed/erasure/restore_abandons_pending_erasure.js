// An erasure has removed the user's name, but not yet all of its records, when a backup without the history is taken. The
// restore recognizes a line of erasures.txt only by the character's account name, so it erases nothing, and the new console
// does not continue the erasure. --control takes the backup with the history.
// Variants: --from-replicas
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { restoreCluster } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, requireCommand, sleep } from "../../harness/index.js";
import { restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({
  hasConsole: true,
  tables: '[types.letter]\nkind = "record"\nfields.author = { type = "object" }\nfields.text = { type = "text", personal_to = "author" }',
  script: `nimbara.define_action("write", function(player)
  for _ = 1, 50 do nimbara.create_object("letter", {fields = {author = player, text = "12 Elm Street"}}) end
end)`,
});
const ada = await cluster.connectClient("ada");
for (let count = 0; count < 40; ++count) await callAction(ada, "write");
await sleep(1000);
cluster.callApi("erase", { account: "ada" }).catch(() => {});
await ada.ended;
await cluster.stopProcesses("console");

const backupDirectory = `${cluster.directory}-backups`;
process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true }));
if (hasOption("--from-replicas") && !IS_CONTROL) {
  console.log(await restoreInPlace(cluster));
  await cluster.waitForConsole();
} else {
  await requireCommand("backup", cluster.directory, "-o", `${backupDirectory}/city.backup`, ...(IS_CONTROL ? [] : ["--no-history"]));
  await restoreCluster(cluster, `${backupDirectory}/city.backup`);
}
await sleep(12_000); // The console would complete the erasure in this time.
await requireCommand("export", cluster.directory, "-o", `${cluster.directory}/export.sqlite`);
const rowCount = Number(execFileSync("sqlite3", [`${cluster.directory}/export.sqlite`, "SELECT count(*) FROM fields_letter WHERE text != ''"]));
expectEqual("the number of the erased user's records with their text", rowCount, 0);
