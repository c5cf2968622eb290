// A leader that is cut off from every gateway stays if the gateways' round trip to the followers exceeds 300 ms.
// With --no-dials it stays because its own dials to the followers fail, while theirs to it work. --control omits both.
// Variants: --no-dials
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, hasOption, requireOk, sleep } from "../../harness/index.js";

const proxies = {};
const cluster = await Cluster.start({ async configureProcesses(cluster) {
  for (const name of ["gateway-0", ...cluster.listReplicaNames(0)]) proxies[name] = await cluster.addProxies(name, 0);
  if (!IS_CONTROL && hasOption("--no-dials")) proxies["replica-0"].stallTraffic();
} });
if (!IS_CONTROL && !hasOption("--no-dials")) proxies["gateway-0"].setDelay(160);
await cluster.waitForVoters(0, 3);
for (let leaderName; (leaderName = await cluster.findLeaderName()) !== "replica-0";) {
  await cluster.stopProcesses(leaderName, "SIGTERM");
  cluster.startProcesses(leaderName);
  await cluster.waitForVoters(0, 3);
}
const client = await cluster.connectClient("alice");
await sleep(2000);
await requireOk(client.actions.chat("before"));
const proxy = proxies["gateway-0"].proxies[0];
for (const sender of [proxy.source, proxy.target]) proxy.blockSender(sender);
expectEqual("the result of an action after the cut", await awaitResultCode(client.actions.chat("after"), 20_000), "ok");
