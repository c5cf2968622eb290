// The only remaining disk of shard 0 lacks a new field and a change of its default. `apply` of the former files then drops the
// field's history in shard 1, so `apply` of the newest files turns a player's 400 into 0. --control omits the first apply.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, teleportPlayer, waitUntil } from "../../harness/index.js";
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
await cluster.stopProcesses(survivorName);
await cluster.applyFiles(makeFiles(400, 1));
await cluster.applyFiles(makeFiles(0, 2));
await waitForEdit(2);
for (const credit of [100, 400]) await callAction(client, "set_credit", credit);
await client.logout();

const lostNames = replicaNames.filter((name) => name !== survivorName);
await cluster.stopProcesses(lostNames);
for (const name of lostNames) fs.rmSync(`${cluster.directory}/data/${name}`, { recursive: true });
assert.match(await restoreInPlace(cluster), /shard 0 lacks versions of the definition/);
client = await cluster.connectClient("ada");
await waitForEdit(2);
assert.equal(await callAction(client, "get_credit"), 400);
if (!IS_CONTROL) await cluster.applyFiles({ "world.toml": makeWorldFile(), "scripts/main.lua": makeScript(0) });
await cluster.applyFiles(makeFiles(0, 3));
await waitForEdit(3);
expectEqual("the credit", await callAction(client, "get_credit"), 400);
