// Usage: NIMBARA_EXECUTABLE=RELEASE node tests/system/reproductions/run.js THIS_FILE BACKUP_FILE
// Writes a backup of two shards whose users have bans, deletions and an erasure.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, expectEqual, requireCommand, sleep, teleportPlayer } from "../../reproductions/harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, tables: "[players]\nmax_character_count = 2" });
const getOptions = (account) => ({ gateways: cluster.gateways, token: cluster.makeToken(account) });

// The first character ends in district 1, and the second in district 0.
async function createUser(account, { hasPlayedSecond }) {
  const ids = [];
  for (const name of ["First", "Second"]) ids.push((await createCharacter(getOptions(account), name)).id);
  for (const character of ids.slice(0, hasPlayedSecond ? 2 : 1)) {
    const client = cluster.startClient(account, { character });
    await client.ready;
    await teleportPlayer(client, character === ids[0] ? 1900 : 100, 1900);
    await sleep(500);
    await client.logout();
  }
  return ids;
}

for (const account of ["traveller", "banned", "erased", "pending_ban"]) await createUser(account, { hasPlayedSecond: true });
await createUser("banned_unplayed", { hasPlayedSecond: false });
await deleteCharacter(getOptions("deleter"), (await createUser("deleter", { hasPlayedSecond: true }))[0]);
await (await cluster.connectClient("banned_single")).logout();
await cluster.startClient("tool", { claims: { service: true } }).ready;
for (const account of ["banned", "banned_unplayed", "banned_single"]) await cluster.requireApi("ban", { account, reason: "cheating" });
await cluster.requireApi("allowlist", { account: "invited" });
await cluster.requireApi("erase", { account: "erased" });
await cluster.stopProcesses("node-1");
expectEqual("the status of the last ban", (await cluster.callApi("ban", { account: "pending_ban", reason: "cheating" })).status, 202);
await requireCommand("backup", cluster.directory, "--no-history", "-o", process.argv.at(-1));
