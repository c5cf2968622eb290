// The users of release 0.5.0 keep their characters, bans, deletions and erasures. One with two played characters gets its row
// without a login, so it can play while the district of the other is down.
import { deleteCharacter, listCharacters } from "@nimbara/client";
import { restoreCluster } from "../../harness/backup.js";
import { Cluster, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { dumpShards } from "../../harness/ledger.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
await restoreCluster(cluster, "tests/system/compatibility/fixtures/users-without-rows.backup", "--without-erasures");
const getOptions = (account) => ({ gateways: cluster.gateways, token: cluster.makeToken(account) });
const listIds = async (account) => (await cluster.requireApi(`characters?account=${account}`)).characters.map(({ id }) => BigInt(id));
async function tryLogin(account, options) {
  const client = cluster.startClient(account, options);
  const login = client.ready.then(() => client.logout().then(() => "ok"), (error) => error.reason);
  return Promise.race([login, sleep(20_000, "no_answer")]);
}

expectEqual("the login of a service's account", await tryLogin("tool"), "token_rejected");
expectEqual("the status of the erased account", (await cluster.callApi("object?object=erased")).status, 404);
expectEqual("whether invited is allowlisted", (await cluster.requireApi("object?object=invited")).is_allowlisted, true);
const [, unplayedId] = await listIds("banned_unplayed");
expectEqual("the ban of a character without a row or a copy", (await cluster.requireApi(`object?object=id:${unplayedId}`)).ban?.reason, "cheating");
for (const account of ["banned", "banned_unplayed", "banned_single", "pending_ban"]) {
  for (const character of (await listIds(account)).toReversed())
    expectEqual(`the login of ${account}'s character ${character}`, await tryLogin(account, { character }), "banned");
}
await cluster.requireApi("unban", { account: "banned" });
for (const character of await listIds("banned"))
  expectEqual(`the login of character ${character} after an unban`, await tryLogin("banned", { character }), "ok");
const [, remainingId] = await listIds("deleter");
expectEqual("the deleter's characters", (await listCharacters(getOptions("deleter"))).characters.map(({ id }) => id), [remainingId]);
expectEqual("the deletion of the last one", await deleteCharacter(getOptions("deleter"), remainingId).catch(({ reason }) => reason), "refused");

const [firstId, secondId] = await listIds("traveller");
await waitUntil("the traveller has a row", async () => {
  const [entries] = await dumpShards(cluster.directory, 1);
  return entries.some(({ record }) => record?.change_user?.user === String(firstId));
});
await cluster.stopProcesses(cluster.listReplicaNames(1));
expectEqual("the traveller's login while district 1 is down", await tryLogin("traveller", { character: secondId }), "ok");
