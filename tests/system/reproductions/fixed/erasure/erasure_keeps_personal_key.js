// An erased user's phone number stays as the key of its line, so the erasure's own entries print it, and the search finds it. The line is
// in district 1, and its key in shard 0. A restore of an earlier backup must not bring it back.
import { Cluster, callAction, expectEqual, pollCondition, requireCommand, teleportPlayer, waitUntil } from "../../harness/index.js";
import { restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true,
  tables: '[types.line]\nkind = "account"\nkey_personal_to = "owner"\nfields.owner = { type = "object" }',
  script: `nimbara.define_action("claim", function(player, key) nimbara.claim_key(nimbara.create_object("line", {fields = {owner = player}}), key) end)
nimbara.define_action("has_key", function(_, key) return nimbara.find_by_key(key) ~= nil end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(ada, 1900, 50);
const keys = ["phone:5550001", "phone:5550002"];
await callAction(ada, "claim", keys[0]);
await callAction(bob, "claim", keys[1]);
async function listKeys(client) {
  await cluster.waitForHistory(client);
  const answers = [await cluster.requireApi("events?after=0&names=*"), await cluster.requireApi("search?text=phone")];
  const ownedKeys = [];
  for (const key of keys) if (await callAction(client, "has_key", key)) ownedKeys.push(key);
  return [ownedKeys, keys.filter((key) => answers.some((answer) => JSON.stringify(answer).includes(`"key":"${key}"`)))];
}
await waitUntil("both lines have their keys", async () => (await listKeys(bob)).flat().length === 4);
const backupFile = `${cluster.directory}/city.backup`;
await requireCommand("backup", cluster.directory, "-o", backupFile);

await requireCommand("staff", "erase", "ada", cluster.directory);

await pollCondition(async () => !(await callAction(bob, "has_key", keys[0])), 10_000); // Shard 0 learns of it by a message.
expectEqual("the keys in the city and in the console", await listKeys(bob), [[keys[1]], [keys[1]]]);
await restoreInPlace(cluster, backupFile); // The erasure list is beside it.
await cluster.waitForConsole();
expectEqual("the keys after the restore", await listKeys(await cluster.connectClient("bob")), [[keys[1]], [keys[1]]]);
