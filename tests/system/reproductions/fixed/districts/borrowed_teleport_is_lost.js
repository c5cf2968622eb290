// A confirmed teleport of a borrowed character has no effect if its destination is the character's position at the time
// of the lend, although the character had walked away before the action was sent. --control omits the earlier action
// that starts the loan.
import { Cluster, IS_CONTROL, expectAtMost, pollCondition, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const CELL = { x: 1800, y: 1000 };
const proxyGroups = [];
const cluster = await Cluster.start({
  shardCount: 2,
  script: 'nimbara.define_action("get_balance", function(_, character) return character.balance end)',
  configureProcesses: async (city) => {
    for (const name of city.listReplicaNames(1)) proxyGroups.push(await city.addProxies(name, 0));
  },
});
const officer = await cluster.connectClient("officer", { claims: { privileged: true } });
const prisoner = await cluster.connectClient("prisoner");
const getCellDistance = () => Math.hypot(prisoner.location.x - CELL.x, prisoner.location.y - CELL.y);
await teleportPlayer(prisoner, CELL.x, CELL.y);
await requireOk(prisoner.actions.call("ping"));
await cluster.waitForObjects(1);
await waitUntil("shard 1 has no outbox entry", async () => !Number((await cluster.fetchStatus(1)).outbox_entry_count));

// The stall delays the loan on its way from shard 1 to shard 0.
for (const proxies of proxyGroups) proxies.stallTraffic();
const lookup = IS_CONTROL ? undefined : requireOk(officer.actions.call("get_balance", prisoner.self.id));
if (!IS_CONTROL) await waitUntil("the loan is in the outbox", async () => Number((await cluster.fetchStatus(1)).outbox_entry_count) > 0);
prisoner.move({ x: 8, y: 0 });
await waitUntil("the prisoner has walked 10 m", () => getCellDistance() > 10);
prisoner.move({ x: 0, y: 0 });
await prisoner.confirmMove();
const teleport = officer.actions.teleport(CELL, prisoner.self.id);
await sleep(500); // The action reaches the officer's node.
for (const proxies of proxyGroups) proxies.resumeTraffic();
await Promise.all([lookup, requireOk(teleport)]);

// An action of the prisoner runs only after the restore of the loan.
await requireOk(prisoner.actions.call("ping"));
await pollCondition(() => getCellDistance() < 0.1, 5000);
expectAtMost("the prisoner's distance from the cell in metres, 5 s after the confirmed teleport", getCellDistance(), 0.1);
