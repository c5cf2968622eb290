// A healthy leader transfers leadership to the one follower that the gateway cannot reach, because a missing gateway
// counts as a distance of 0. The gateway is 8 ms from every replica. --control leaves the link to that follower intact.
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

let links;
const cluster = await Cluster.start({
  async configureProcesses(startingCluster) {
    links = await startingCluster.addProxies("gateway-0", 0);
    links.setDelay(8);
  },
});
await cluster.connectClient("alice");
await cluster.waitForVoters(0, 3);
await sleep(6000);
const fetchTerm = async () => Number((await cluster.fetchStatus()).term);
const leaderIndex = cluster.listReplicaNames(0).indexOf(await cluster.findLeaderName());
const initialTerm = await fetchTerm();
if (!IS_CONTROL) links.proxies[(leaderIndex + 1) % 3].close();
await sleep(12000);
expectEqual("leader changes after the gateway lost its link to one follower", (await fetchTerm()) - initialTerm, 0);
