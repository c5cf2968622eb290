// Two cities write their backups to one directory, and each has a user of the same name and id. The restore of one city applied
// the other's erasure. A line of 0.5.0, which names no city, must still apply to its own.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, expectEqual, requireCommand, runCommand } from "../../harness/index.js";

const [kept, erased] = [await Cluster.start({ hasConsole: true }), await Cluster.start({ hasConsole: true })];
const backupDirectory = `${kept.directory}/backups`;
const clients = [await kept.connectClient("ada"), await erased.connectClient("ada")];
assert.equal(clients[0].self.id, clients[1].self.id);
await requireCommand("backup", kept.directory, "-o", `${backupDirectory}/kept.backup`, "--no-history");
await requireCommand("backup", erased.directory, "-o", `${backupDirectory}/erased.backup`, "--no-history");
await requireCommand("staff", "erase", "ada", erased.directory);
await requireCommand("backup", erased.directory, "-o", `${backupDirectory}/later.backup`);

async function hasAccountAfterRestore(name) {
  const directory = `${kept.directory}/restored`;
  fs.rmSync(directory, { recursive: true, force: true });
  await requireCommand("restore", `${backupDirectory}/${name}.backup`, directory);
  return (await runCommand("history", "account:ada", directory)).exitCode === 0;
}
expectEqual("whether each restore has the user", [await hasAccountAfterRestore("kept"), await hasAccountAfterRestore("erased")], [true, false]);

const listFile = `${backupDirectory}/erasures.txt`;
fs.writeFileSync(listFile, fs.readFileSync(listFile, "utf8").trim().split(" ").slice(0, 3).join(" "));
expectEqual("whether the restore with a line of 0.5.0 has the user", await hasAccountAfterRestore("erased"), false);
