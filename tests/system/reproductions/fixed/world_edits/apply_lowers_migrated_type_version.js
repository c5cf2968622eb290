// The only remaining disk of shard 0 lacks an edit that has migrated a player of shard 1. `apply` of the former files then
// lowers the type's version in shard 1, which lost no record, so the player's script actions are unavailable.
// --control omits the apply of the former files.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, runCommand } from "../../harness/index.js";
import { connectInSecondShard, restoreFromSurvivor, waitForEdit } from "../../harness/lost_edits.js";

const makeTables = (version) => `[types.character]\nversion = ${version}\nfields.savings.type = "integer"`;
const makeScript = (version, editIndex) => `
${version === 2 ? 'nimbara.define_migration("character", 2, function(fields) fields.savings = fields.savings * 100 end)' : ""}
nimbara.define_action("get_edit_index", function() return ${editIndex} end)
nimbara.define_action("deposit_dollars", function(player, amount) player.fields.savings = player.fields.savings + amount * ${version === 2 ? 100 : 1} end)
nimbara.define_action("get_cents", function(player) return player.fields.savings * ${version === 2 ? 1 : 100} end)`;
const makeFiles = (version, editIndex) => ({ "world.toml": makeWorldFile(makeTables(version)), "scripts/main.lua": makeScript(version, editIndex) });

const cluster = await Cluster.start({ shardCount: 2, tables: makeTables(1), script: makeScript(1, 0) });
let client = await connectInSecondShard(cluster);
await callAction(client, "deposit_dollars", 4);

const survivorName = await cluster.findLeaderName();
await cluster.stopProcesses(survivorName);
await cluster.applyFiles(makeFiles(2, 1));
await waitForEdit(client, 1);
await callAction(client, "deposit_dollars", 1);
assert.equal(await callAction(client, "get_cents"), 500);
await client.logout();

await restoreFromSurvivor(cluster, survivorName);
client = await cluster.connectClient("ada");
await waitForEdit(client, 1);
assert.equal(await callAction(client, "get_cents"), 500);
if (!IS_CONTROL) {
  cluster.writeFiles(makeFiles(1, 0));
  const { stdout } = await runCommand("apply", cluster.directory); // A refusal is correct.
  if (stdout.includes("raised the version")) await waitForEdit(client, 0);
}
const { code, detail } = await client.actions.call("get_cents");
expectEqual("the result of get_cents", { code, detail }, { code: "ok", detail: 500 });
