// A console without a route to the replicas answers `search` from old state with status 200. --control keeps the route.
import { Cluster, IS_CONTROL, ProxyGroup, allocateAddress, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ hasConsole: true, async configureProcesses(cluster) {
  // The proxies listen at the replicas' addresses, and every process but the console bypasses them.
  const listenAddresses = cluster.replicas.map(allocateAddress);
  proxies = await ProxyGroup.start(listenAddresses, cluster.replicas);
  const overrides = cluster.replicas.flatMap((address, index) => ["--dial-override", address, listenAddresses[index]]);
  for (const [name, commandLine] of cluster.commandLines) commandLine.push(...(name === "console" ? [] : overrides));
  listenAddresses.forEach((address, index) => cluster.commandLines.get(`replica-${index}`).push("--listen", address));
} });
const ada = await cluster.connectClient("ada");
await cluster.waitForHistory(ada);
if (!IS_CONTROL) proxies.stallTraffic();
await teleportPlayer(ada, 900, 900);
await (IS_CONTROL ? sleep(3000) : waitUntil("`players` has status 503", async () => (await cluster.callApi("players")).status === 503));
const { status, body } = await cluster.callApi("search?text=ada");
expectEqual("whether `search` has the present position or none", status === 200 && (body.objects[0].position?.x ?? 900) === 900, true);
