// The survivor of a forced recovery is a former leader, whose log ends with the uncommitted departure of alice. The lost
// records had given the same outbox sequence to bob, whom shard 0 has imported. The fence compares only the counts, so it
// reports no gap. Both shards then have bob, and shard 0 acknowledges alice as a repetition, which destroys her.
// --control omits alice's uncommitted teleport, and the fence then reports the gap.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, requireCommand, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const proxyGroups = new Map();
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(1)) proxyGroups.set(name, await cluster.addProxies(name, 1));
} });
const [bob, alice] = await Promise.all(["bob", "alice"].map((account, index) => cluster.connectClient(account, { gateways: [cluster.gateways[index]] })));
const ids = { alice: String(alice.self.id), bob: String(bob.self.id) };
for (const client of [alice, bob]) await teleportPlayer(client, 1900, 1900);
await cluster.waitForVoters(1, 3);
await sleep(1500);

// The machine with shard 1's leader, its node and alice's gateway loses its network, and then its power.
const names = cluster.listReplicaNames(1);
const survivorName = await cluster.findLeaderName(1);
const survivorProxies = [...proxyGroups.get(survivorName).proxies, ...[...proxyGroups.values()].map(({ proxies }) => proxies[names.indexOf(survivorName)])];
for (const proxy of survivorProxies) for (const sender of [proxy.source, proxy.target]) proxy.blockSender(sender);
if (!IS_CONTROL) awaitResultCode(alice.actions.call("travel", { x: 100, y: 100 }));
await sleep(150);
await cluster.stopProcesses([survivorName, "node-1", "gateway-1"]);
cluster.startProcesses("node-1");
await teleportPlayer(bob, 100, 100);
await sleep(1500);

// The other two disks are lost.
const lostNames = names.filter((name) => name !== survivorName);
await cluster.stopProcesses(lostNames);
cluster.eraseDisks(lostNames);
for (const name of lostNames) cluster.commandLines.get(name).push("--force-recovery");
for (const proxy of survivorProxies) proxy.unblockAll();
cluster.startProcesses(names);
await cluster.waitForVoters(1, 3);
const { recovery_fence: fence } = await waitUntil("the fence is lifted or has a gap", async () => {
  const status = await cluster.fetchStatus(1);
  return (!status.recovery_fence || status.recovery_fence.gaps?.length > 0) && status;
});
console.log(`the gaps are ${JSON.stringify(fence?.gaps ?? [])}`);
if (fence) {
  expectEqual("the count of gaps", fence.gaps.length, 1);
} else {
  await sleep(2000);
  const newClient = cluster.startClient("alice", { gateways: [cluster.gateways[0]] });
  const loginResult = await Promise.race([newClient.ready.then(() => "ok", (error) => error.message), sleep(10_000, "no answer for 10 s")]);
  console.log(`alice's login has ${loginResult}; the shards have ${(await cluster.fetchStatuses()).map((status) => status.object_count)} objects`);
  const ownershipEntries = await Promise.all([0, 1].map(async (shard) => {
    const dump = await requireCommand("dump", `${cluster.directory}/data/replica-${3 * shard}`);
    return dump.split("\n").map((line) => JSON.parse(line)).filter((entry) => entry.grants || entry.departures);
  }));
  const countOwners = (id) => ownershipEntries.filter((entries) => entries.findLast((entry) =>
    [...(entry.grants ?? []), ...(entry.departures ?? [])].some(({ object }) => object === id))?.grants?.some(({ object }) => object === id)).length;
  expectEqual("the count of shards that have each character, after a recovery without a gap,",
    { alice: countOwners(ids.alice), bob: countOwners(ids.bob) }, { alice: 1, bob: 1 });
}
