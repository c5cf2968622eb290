// Two districts, of which shard 0 loses edits of the world files while a player is in shard 1.
import assert from "node:assert/strict";
import { makeWorldFile, teleportPlayer, waitUntil } from "./index.js";
import { restoreInPlace } from "./recovery.js";

export const makeCreditScript = (editIndex) => `
nimbara.define_action("get_edit_index", function() return ${editIndex} end)
nimbara.define_action("set_credit", function(player, credit) player.fields.credit = credit end)
nimbara.define_action("get_credit", function(player) return player.fields.credit end)`;

export const makeCreditFiles = (defaultCredit, editIndex) => ({
  "world.toml": makeWorldFile(`[types.character]\nfields.credit = { type = "integer", default = ${defaultCredit} }`),
  "scripts/main.lua": makeCreditScript(editIndex),
});

export function waitForEdit(client, editIndex) {
  return waitUntil(`edit ${editIndex} has loaded`, async () => (await client.actions.call("get_edit_index")).detail === editIndex);
}

// Returns the client of the account "ada".
export async function connectInSecondShard(cluster) {
  await cluster.waitForVoters(0, 3);
  const client = await cluster.connectClient("ada");
  await waitForEdit(client, 0);
  await teleportPlayer(client, 1800, 1000);
  await waitUntil("only shard 1 has the player", async () =>
    String((await cluster.fetchStatuses()).map(({ partitions }) => partitions.some(({ player_count }) => player_count > 0))) === "false,true");
  return client;
}

// Restores the city from the replicas, after shard 0 has lost every disk but that of `survivorName`.
export async function restoreFromSurvivor(cluster, survivorName) {
  const lostNames = cluster.listReplicaNames(0).filter((name) => name !== survivorName);
  await cluster.stopProcesses(lostNames);
  cluster.eraseDisks(lostNames);
  assert.match(await restoreInPlace(cluster), /shard 0 lacks versions of the definition/);
}
