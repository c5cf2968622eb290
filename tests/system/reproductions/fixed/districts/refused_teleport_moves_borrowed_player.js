// A refused action moves a borrowed character back to its position at the time of the lend, if the handler had teleported it
// before the refusal. The rollback keeps the transaction's record of the teleport. --control refuses before the teleport.
// With --error the handler has an error instead of a refusal.
// Variants: --error
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, awaitResultCode, expectAtMost, hasOption, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({
  shardCount: 2,
  script: `
nimbara.define_action("summon", function(player, target)
  if target.balance > 0 then ${IS_CONTROL ? "" : "nimbara.teleport(target, {x = 1500, y = 500})"} end
  ${hasOption("--error") ? 'error("a defect")' : 'nimbara.refuse("you lack the fee")'}
end)`,
  configureProcesses: async (city) => {
    for (const name of city.listReplicaNames(1)) proxyGroups.push(await city.addProxies(name, 0));
  },
});
const [officer, walker] = await cluster.connectClients("officer", "walker");
await teleportPlayer(walker, 1800, 1000);
await requireOk(walker.actions.call("ping"));
await cluster.waitForObjects(1);
const countOutboxEntries = async () => Number((await cluster.fetchStatus(1)).outbox_entry_count);
await waitUntil("shard 1 has no outbox entry", async () => !(await countOutboxEntries()));

// The stall delays the loan on its way from shard 1 to shard 0.
for (const proxies of proxyGroups) proxies.stallTraffic();
const summon = awaitResultCode(officer.actions.call("summon", walker.self.id));
await waitUntil("the loan is in the outbox", countOutboxEntries);
walker.move({ x: 8, y: 0 });
await waitUntil("the walker has walked 10 m", () => walker.location.x > 1810);
walker.move({ x: 0, y: 0 });
await walker.confirmMove();
const { x } = walker.location;
for (const proxies of proxyGroups) proxies.resumeTraffic();
const code = await summon;
assert.equal(code, hasOption("--error") ? "script_error" : "refused");

// An action of the walker runs only after the restore of the loan.
await requireOk(walker.actions.call("ping"));
await sleep(1000);
expectAtMost(`the distance in metres by which the ${code} action has moved the walker back`, x - walker.location.x, 0.1);
