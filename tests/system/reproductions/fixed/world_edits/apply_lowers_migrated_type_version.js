// The only remaining disk of shard 0 lacks an edit that has migrated a player of shard 1. `apply` of the former files then
// lowers the type's version in shard 1, which lost no record, so the player's script actions are unavailable.
// --control omits the apply of the former files.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, runCommand, teleportPlayer, waitUntil } from "../../harness/index.js";
import { restoreInPlace } from "../../harness/recovery.js";

const makeTables = (version) => `[types.character]\nversion = ${version}\nfields.savings.type = "integer"`;
const makeScript = (version, editIndex) => `
${version === 2 ? 'nimbara.define_migration("character", 2, function(fields) fields.savings = fields.savings * 100 end)' : ""}
nimbara.define_action("get_edit_index", function() return ${editIndex} end)
nimbara.define_action("deposit_dollars", function(player, amount) player.fields.savings = player.fields.savings + amount * ${version === 2 ? 100 : 1} end)
nimbara.define_action("get_cents", function(player) return player.fields.savings * ${version === 2 ? 1 : 100} end)`;
const makeFiles = (version, editIndex) => ({ "world.toml": makeWorldFile(makeTables(version)), "scripts/main.lua": makeScript(version, editIndex) });
const waitForEdit = (editIndex) => waitUntil(`edit ${editIndex} has loaded`, async () => (await client.actions.call("get_edit_index")).detail === editIndex);

const cluster = await Cluster.start({ shardCount: 2, tables: makeTables(1), script: makeScript(1, 0) });
await cluster.waitForVoters(0, 3);
let client = await cluster.connectClient("ada");
await waitForEdit(0);
await teleportPlayer(client, 1800, 1000);
await waitUntil("only shard 1 has the player", async () =>
  String((await cluster.fetchStatuses()).map(({ partitions }) => partitions.some(({ player_count }) => player_count > 0))) === "false,true");
await callAction(client, "deposit_dollars", 4);

const replicaNames = cluster.listReplicaNames(0);
const survivorName = await cluster.findLeaderName();
await cluster.stopProcesses(survivorName);
await cluster.applyFiles(makeFiles(2, 1));
await waitForEdit(1);
await callAction(client, "deposit_dollars", 1);
assert.equal(await callAction(client, "get_cents"), 500);
await client.logout();

const lostNames = replicaNames.filter((name) => name !== survivorName);
await cluster.stopProcesses(lostNames);
for (const name of lostNames) fs.rmSync(`${cluster.directory}/data/${name}`, { recursive: true });
assert.match(await restoreInPlace(cluster), /shard 0 lacks versions of the definition/);
client = await cluster.connectClient("ada");
await waitForEdit(1);
assert.equal(await callAction(client, "get_cents"), 500);
if (!IS_CONTROL) {
  cluster.writeFiles(makeFiles(1, 0));
  const { stdout } = await runCommand("apply", cluster.directory); // A refusal is correct.
  if (stdout.includes("raised the version")) await waitForEdit(0);
}
const { code, detail } = await client.actions.call("get_cents");
expectEqual("the result of get_cents", { code, detail }, { code: "ok", detail: 500 });
