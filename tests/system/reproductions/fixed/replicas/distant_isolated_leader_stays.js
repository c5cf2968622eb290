// Each of two shards has one replica at each of three sites, whose round trip is 120 ms. The leader of shard 0 loses its
// links to shard 1, which its followers still reach. No follower takes over, so an action across the districts ends as
// `unavailable` after 20 s. --control has a round trip of 20 ms.
// Needs an idle machine.
import { IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { cutLinks, getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, links, setRoundTrips } = await startProxiedCluster({ shardCount: 2, script: `
nimbara.define_action("pay", function(player, recipient) nimbara.transfer_money(player, recipient, 1) end)` });
const getSite = (name) => getProcessIndex(name) % 3;
setRoundTrips((source, target) => (getSite(source) === getSite(target) ? 0 : IS_CONTROL ? 20 : 120));
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1800, 1800);
await sleep(12_000); // Each leadership moves to the site of its node.
await callAction(ada, "pay", bob.self.id);

const leaderName = await cluster.findLeaderName(0);
const isBetweenShards = (source, target) => isReplica(source) && getProcessIndex(source) < 3 !== getProcessIndex(target) < 3;
cutLinks(links.filter(({ source, target }) => isBetweenShards(source, target) && [source, target].includes(leaderName)));
const { code } = await ada.actions.call("pay", bob.self.id);
console.log(`The leader of shard 0 was ${leaderName}, and is ${await cluster.findLeaderName(0)}.`);
expectEqual("the result of a payment after the leader was cut off from shard 1", code, "ok");
