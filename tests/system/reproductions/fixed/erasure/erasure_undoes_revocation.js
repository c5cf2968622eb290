// An erasure rewrites console.sqlite by VACUUM INTO, and then copies the result back. `staff revoke` writes that file from its own
// process, so a revocation that is confirmed between the two steps is overwritten, and the revoked token works again. The same
// holds for `add`, `reissue` and `scope`. The script revokes members during erasures until one returns.
// --control omits the erasures.
import { Cluster, IS_CONTROL, expectEqual, requireCommand, sleep } from "../../harness/index.js";

const MAX_ERASURE_COUNT = IS_CONTROL ? 3 : 15;
const MEMBER_COUNT = 60;
const cluster = await Cluster.start({ hasConsole: true, script: 'nimbara.define_action("order", function() end, { is_privileged = true })' });
// The orders give the staff log a size of a few MB, which lengthens the rewrite.
await Promise.all(Array.from({ length: 8 }, async () => {
  for (let count = 0; count < 100; ++count) await cluster.requireApi("invoke", { action: "order", arguments: { note: "x".repeat(900) } });
}));
const getStatus = async (token) => (await cluster.callApi("players", undefined, { Authorization: `Bearer ${token}` })).status;
const workingRevokedNames = [];
const members = [];
let addedCount = 0;
for (let index = 0; index < MAX_ERASURE_COUNT && workingRevokedNames.length === 0; ++index) {
  while (members.length < MEMBER_COUNT) {
    const name = `moderator-${++addedCount}`;
    members.push({ name, token: (await requireCommand("staff", "add", name, cluster.directory, "--role", "moderator")).match(/nimbara_staff_\w+/)[0] });
  }
  await cluster.connectClient(`user-${index}`);
  let isErasing = true;
  const erasure = (IS_CONTROL ? sleep(500) : cluster.callApi("erase", { account: `user-${index}` })).finally(() => (isErasing = false));
  const revokedMembers = [];
  while (isErasing && members.length > 0) {
    revokedMembers.push(members.pop());
    await requireCommand("staff", "revoke", revokedMembers.at(-1).name, cluster.directory);
  }
  await erasure;
  for (const { name, token } of revokedMembers) if ((await getStatus(token)) === 200) workingRevokedNames.push(name);
  console.log(`erasure ${index}: ${revokedMembers.length} revocations`);
}
expectEqual("the revoked members whose token works", workingRevokedNames, []);
