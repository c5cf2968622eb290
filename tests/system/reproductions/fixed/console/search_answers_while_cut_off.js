// A console without a route to the replicas answers `search` from old state with status 200. --control keeps the route.
import { Cluster, IS_CONTROL, expectEqual, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ hasConsole: true, async configureProcesses(cluster) {
  proxies = await cluster.addConsoleProxies();
} });
const ada = await cluster.connectClient("ada");
await cluster.waitForHistory(ada);
if (!IS_CONTROL) proxies.stallTraffic();
await teleportPlayer(ada, 900, 900);
await (IS_CONTROL ? sleep(3000) : waitUntil("`players` has status 503", async () => (await cluster.callApi("players")).status === 503));
const { status, body } = await cluster.callApi("search?text=ada");
expectEqual("whether `search` has the present position or none", status === 200 && (body.objects[0].position?.x ?? 900) === 900, true);
