// A player's queued actions fetch their distant targets one at a time, so the last of 60 waits over 5 s when the
// links between the shards have a delay of 50 ms. In --control the targets are in the player's district.
import { Cluster, IS_CONTROL, callAction, expectAtMost, requireOk, teleportPlayer, waitUntil } from "../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("create_target", function(player) return nimbara.create_object("container", {position = player}) end)
nimbara.define_action("credit", function(_, _, target) nimbara.mint_money(target, 1) end, {allows_remote_target = true})`,
async configureProcesses(cluster) {
  for (const shard of [0, 1]) for (const name of cluster.listReplicaNames(shard)) (await cluster.addProxies(name, 1 - shard)).setDelay(50);
} });
const [actor, creator] = await cluster.connectClients("actor", "creator");
await teleportPlayer(creator, IS_CONTROL ? 500 : 1900, 50);
await waitUntil("the creator's shard simulates it", async () => IS_CONTROL || (await cluster.fetchStatus(1)).partitions?.some(({ player_count }) => player_count > 0));
const targets = await Promise.all(Array.from({ length: 60 }, () => callAction(creator, "create_target")));
const startTime = performance.now();
const results = await Promise.all(targets.map((target) => actor.actions.call("credit", null, target)));
expectAtMost("the wait for the last result in ms", performance.now() - startTime, 5000);
await Promise.all(results.map(requireOk));
