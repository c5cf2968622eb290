// The prefetch borrows a player in the arguments of a queued action whose handler never reads it. If the actor's shard
// then stalls, that player of a healthy district can't act. --control omits that argument.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("create_stash", function(player) return nimbara.create_object("container", {position = player}) end)
nimbara.define_action("deposit", function(player, values)
  if values.amount <= 0 then nimbara.refuse("amount must be positive") end
  for _, stash in ipairs(values.stashes) do nimbara.transfer_money(player, stash, values.amount) end
end)`, async configureProcesses(starting) {
  for (const shard of [0, 1]) for (const name of starting.listReplicaNames(shard)) proxyGroups.push(await starting.addProxies(name, 1 - shard));
} });
const [actor, bystander] = await cluster.connectClients("actor", "bystander");
const stashes = await Promise.all(Array.from({ length: 40 }, () => callAction(actor, "create_stash")));
await teleportPlayer(actor, 1900, 50);
await sleep(1500);
await callAction(actor, "ping");
for (const proxies of proxyGroups) proxies.setDelay(50);

// The first action fetches its stashes serially, which takes over 4 s.
actor.actions.call("deposit", { stashes, amount: 1 });
actor.actions.call("deposit", { stashes: IS_CONTROL ? [] : [bystander.self.id], amount: 0 });
await sleep(800);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(500);
expectEqual("the bystander's result", await awaitResultCode(bystander.actions.call("ping")), "ok");
