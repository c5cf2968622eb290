// A forced recovery of shard 0 loses a field's first default. A later migration to another
// field then reads 0 instead of a player's confirmed 400 in shard 1. In --control shard 0 loses no edit.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, requireCommand, teleportPlayer, waitUntil } from "../../harness/index.js";
import { restoreInPlace } from "../../harness/recovery.js";

const makeScript = (editIndex) => `
nimbara.define_action("get_edit_index", function() return ${editIndex} end)
nimbara.define_action("set_credit", function(player, credit) player.fields.credit = credit end)
nimbara.define_action("get_credit", function(player) return player.fields.credit end)`;
const makeFiles = (defaultCredit, editIndex) => ({
  "world.toml": makeWorldFile(`[types.character]\nfields.credit = { type = "integer", default = ${defaultCredit} }`),
  "scripts/main.lua": makeScript(editIndex),
});
const waitForEdit = (editIndex) => waitUntil(`edit ${editIndex} has loaded`, async () => (await client.actions.call("get_edit_index")).detail === editIndex);

const cluster = await Cluster.start({ shardCount: 2, script: makeScript(0) });
await cluster.waitForVoters(0, 3);
let client = await cluster.connectClient("ada");
await waitForEdit(0);
await teleportPlayer(client, 1800, 1000);
await waitUntil("only shard 1 has the player", async () =>
  String((await cluster.fetchStatuses()).map(({ partitions }) => partitions.some(({ player_count }) => player_count > 0))) === "false,true");

const replicaNames = cluster.listReplicaNames(0);
const survivorName = await cluster.findLeaderName();
if (!IS_CONTROL) await cluster.stopProcesses(survivorName);
await cluster.applyFiles(makeFiles(400, 1));
await cluster.applyFiles(makeFiles(0, 2));
await waitForEdit(2);
for (const credit of [100, 400]) await callAction(client, "set_credit", credit);
await client.logout();

const processNames = [...cluster.commandLines.keys()];
await cluster.stopProcesses(processNames.filter((name) => cluster.isRunning(name)));
for (const name of replicaNames.filter((name) => name !== survivorName)) {
  fs.rmSync(`${cluster.directory}/data/${name}`, { recursive: true });
  cluster.commandLines.get(name).push("--force-recovery");
}
cluster.startProcesses(processNames);
for (const name of replicaNames.filter((name) => name !== survivorName)) cluster.commandLines.get(name).pop();
if (!IS_CONTROL) {
  await waitUntil("shard 0 reports the lost edits", async () =>
    (await cluster.fetchStatus(0)).recovery_fence?.gaps?.some((gap) => gap.includes("versions of the definition")));
  await restoreInPlace(cluster);
}
client = await cluster.connectClient("ada");
await waitForEdit(2);
assert.equal(await callAction(client, "get_credit"), 400);
await requireCommand("apply", cluster.directory);
cluster.writeFiles({
  "world.toml": makeWorldFile('[types.character]\nversion = 2\nfields.new_credit.type = "integer"'),
  "scripts/main.lua": `${makeScript(3).replaceAll("fields.credit", "fields.new_credit")}
nimbara.define_migration("character", 2, function(fields) fields.new_credit, fields.credit = fields.credit, nil end)`,
});
await requireCommand("apply", cluster.directory);
await waitForEdit(3);
expectEqual("the credit", await callAction(client, "get_credit"), 400);
