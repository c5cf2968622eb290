// One restore has --at, --shard-count and an erasure that follows its time. The city must have exactly the actions up to
// that time, and none of the erased user's data in its objects, indexes, history or staff log.
// Variants: --grow
import fs from "node:fs";
import { ProcessGroup } from "../../../support/process_group.js";
import { awaitPresentBackup, awaitRestorableTime, defineContinuousBackup, startBackup } from "../../harness/backup.js";
import { Cluster, allocateAddress, callAction, expectEqual, requireCommand, runCommand, teleportPlayer, waitUntil } from "../../harness/index.js";

const [FORMER_SHARD_COUNT, SHARD_COUNT] = process.argv.includes("--grow") ? [1, 4] : [4, 1];
const MARK = "zq7secret";
const cluster = await Cluster.start({ shardCount: FORMER_SHARD_COUNT, hasConsole: true, tables: `
[world_fields]
last_price = { type = "integer" }
[types.note]
kind = "record"
fields.author = { type = "object" }
fields.price = { type = "integer" }
fields.text = { type = "text", personal_to = "author" }
indexes.by_text = { fields = ["text", "price"] }`, script: `
nimbara.define_action("write", function(player, values)
  nimbara.create_object("note", {fields = {author = player, text = values.text, price = values.price}})
  nimbara.set_world_field("last_price", values.price)
end)
nimbara.define_action("list_notes", function()
  local notes = {}
  for index, entry in ipairs((nimbara.query_index("note", "by_text"))) do
    notes[index] = entry.object.fields.text .. ":" .. entry.fields.price
  end
  return notes
end)` });
const backupDirectory = defineContinuousBackup(cluster);
await startBackup(cluster);

const [user, other] = await cluster.connectClients(MARK, "other");
await Promise.all([teleportPlayer(user, 1700, 1700), teleportPlayer(other, 300, 1700)]);
await callAction(user, "write", { text: `${MARK} text`, price: 1 });
await callAction(other, "write", { text: "kept", price: 2 });
await user.actions.chat(`${MARK} chat`);
const time = await awaitPresentBackup(backupDirectory);
await callAction(other, "write", { text: "late", price: 3 });
await runCommand("staff", "erase", MARK, cluster.directory);
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
await awaitRestorableTime(backupDirectory);
await other.logout();

await cluster.stopAllProcesses();
fs.rmSync(cluster.directory, { recursive: true });
cluster.replicas = Array.from({ length: 3 * SHARD_COUNT }, allocateAddress);
await requireCommand("restore", backupDirectory, cluster.directory, "--replicas", cluster.replicas, "--gateways", cluster.gateways,
  "--at", time, "--shard-count", SHARD_COUNT);
cluster.commandLines.clear();
cluster.defineProcesses({ shardCount: SHARD_COUNT, hasConsole: true });
cluster.startProcesses([...cluster.commandLines.keys()]);
await cluster.waitForConsole();

const reader = await cluster.connectClient("other");
expectEqual("the id of the other character", reader.self.id, other.self.id);
expectEqual("the list of notes", await callAction(reader, "list_notes"), [":1", "kept:2"]);
expectEqual("the table of world fields", reader.worldFields, { last_price: 2 });
// Saved states are compressed, so an export stands for them.
const exportFile = `${new ProcessGroup().directory}/export.sqlite`;
await requireCommand("export", cluster.directory, "-o", exportFile);
const databases = ["history", "console"].flatMap((name) => fs.readdirSync(`${cluster.directory}/${name}`).map((file) => `${cluster.directory}/${name}/${file}`));
const listFilesWith = (text) => [exportFile, ...databases].filter((file) => fs.existsSync(file) && fs.statSync(file).isFile() && fs.readFileSync(file).includes(text));
expectEqual("the list of files with the erased data", listFilesWith(MARK), []);
expectEqual("whether the export has the other user's text", listFilesWith("kept").includes(exportFile), true);
expectEqual("whether the erased account logs in as a new user", (await cluster.connectClient(MARK)).self.id !== user.self.id, true);
