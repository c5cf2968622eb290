// A group stays locked permanently if its owner skips steps and hands it off during a loan, while members with over 2 MiB
// of server state have game timers: the restore of the loan exceeds the limit of a transaction. Its driver can't act again.
// --control omits the planned restart of the owner.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({
  shardCount: 2,
  nodeCount: 4,
  tables: '[types.crate]\nkind = "container"\n[types.crate.fields]\nmanifest = { type = "text" }',
  script: `
nimbara.define_action("create_ship", function(player) return nimbara.create_object("vehicle", {position = player}) end)
nimbara.define_action("load_crates", function(_, ship)
  for _ = 1, 20 do
    local crate = nimbara.create_object("crate", {position = ship, fields = {manifest = string.rep("x", 7500)}})
    nimbara.couple(crate, ship)
    nimbara.set_timer(crate, "spoil", 86400)
  end
end)
nimbara.on_timer("spoil", function() end)
nimbara.define_action("get_balance", function(_, object) return object.balance end)`,
  configureProcesses: async (city) => {
    for (const name of city.listReplicaNames(1)) proxyGroups.push(await city.addProxies(name, 0));
  },
});
const [inspector, captain] = await cluster.connectClients("inspector", "captain");
await teleportPlayer(captain, 1800, 1800);
const ship = await callAction(captain, "create_ship");
for (let index = 0; index < 15; ++index) await callAction(captain, "load_crates", ship);
await requireOk(captain.actions.mount(ship));
const countOutboxEntries = async () => Number((await cluster.fetchStatus(1)).outbox_entry_count);
const findOwnerName = async () => (await cluster.fetchStatus(1)).nodes.find((node) => node.object_count > 300)?.node_name;
await waitUntil("shard 1 has no outbox entry", async () => (await countOutboxEntries()) === 0);

// The stall only prolongs the loan.
for (const proxies of proxyGroups) proxies.stallTraffic();
const lookup = inspector.actions.call("get_balance", ship);
await waitUntil("the loan is in the outbox", async () => (await countOutboxEntries()) > 0);
// The owner skips steps during the pause, which postpones the game timers.
cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(1500);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
await sleep(1000);
if (!IS_CONTROL) {
  const ownerName = await waitUntil("a node owns the ship", findOwnerName);
  await cluster.stopProcesses(ownerName, "SIGTERM");
  cluster.startProcesses(ownerName);
}
for (const proxies of proxyGroups) proxies.resumeTraffic();
await requireOk(lookup);

// Not even a takeover repairs it.
await sleep(2000);
await cluster.stopProcesses(await waitUntil("a node owns the ship", findOwnerName));
expectEqual("the result of the captain's action after the end of all faults", await awaitResultCode(captain.actions.call("ping")), "ok");
