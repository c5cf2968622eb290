// If the leader is cut off from a client's active and standby gateways, but not from a third one, it keeps the leadership, and the
// client never tries the third gateway. Its input waits until the cut ends. --control cuts only the active gateway's link.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const proxyGroups = [];
const cluster = await Cluster.start({ gatewayCount: 3, async configureProcesses(cluster) {
  for (const address of cluster.gateways) proxyGroups.push(await cluster.addProxies(cluster.getGatewayName(address), 0));
} });
const client = await cluster.connectClient("ada");
await waitUntil("the client has a standby", () => client.standbyGateway);
await sleep(2000); // The log counts as stable.
const leaderIndex = cluster.listReplicaNames(0).indexOf(await cluster.findLeaderName());
for (const address of IS_CONTROL ? [client.activeGateway] : [client.activeGateway, client.standbyGateway]) {
  const proxy = proxyGroups[cluster.gateways.indexOf(address)].proxies[leaderIndex];
  for (const sender of [proxy.source, proxy.target]) proxy.blockSender(sender);
}
// The timeout exceeds the game's input timeout of 40 to 46 s.
const codeDuringCut = await awaitResultCode(client.actions.call("ping"), 50_000);
for (const proxies of proxyGroups) proxies.resumeTraffic();
const codeAfterCut = await awaitResultCode(client.actions.call("ping"), 15_000);
expectEqual("the results during and after the cut", [codeDuringCut, codeAfterCut], ["ok", "ok"]);
