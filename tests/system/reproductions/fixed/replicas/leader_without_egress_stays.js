// A leader whose outbound connections are all cut, while it still accepts connections, keeps the leadership. Nothing leaves its district.
// --control cuts only its outbound connections to the other shard, and not those to its followers.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, requireOk, sleep, teleportPlayer } from "../../harness/index.js";

const proxiesByReplica = new Map();
const cluster = await Cluster.start({ shardCount: 2, async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(1)) proxiesByReplica.set(name, [await cluster.addProxies(name, 0), await cluster.addProxies(name, 1)]);
} });
const [payer, payee] = await cluster.connectClients("ada", "bob");
await teleportPlayer(payer, 1500, 500);
await requireOk(payer.actions.remotePay(payee.self.id, 1));
await cluster.waitForVoters(1, 3);

// Raft may use a connection that the leader has dialled, so the first cut can cause an election.
let leaderName;
for (;;) {
  leaderName = await cluster.findLeaderName(1);
  const [, followerProxies] = proxiesByReplica.get(leaderName);
  followerProxies.stallTraffic();
  await sleep(7000);
  const isStillLeader = (await cluster.findLeaderName(1)) === leaderName;
  if (!isStillLeader || IS_CONTROL) followerProxies.resumeTraffic();
  if (isStillLeader) break;
  await cluster.waitForVoters(1, 3);
}
proxiesByReplica.get(leaderName)[0].stallTraffic();
const code = await awaitResultCode(payer.actions.remotePay(payee.self.id, 1), 30_000);
const hasNewLeader = (await cluster.findLeaderName(1)) !== leaderName;
expectEqual("the outcome of a payment to the other district", { code, hasNewLeader }, { code: "ok", hasNewLeader: true });
