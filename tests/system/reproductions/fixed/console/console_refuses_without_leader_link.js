// A console that reaches both followers but not the leader has present state, yet refuses every query.
// An operation needs the leader, so it is refused until the link returns.
// --control cuts the link to a follower.
import { Cluster, IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ hasConsole: true, async configureProcesses(cluster) {
  proxies = await cluster.addConsoleProxies();
} });
const ada = await cluster.connectClient("ada");
const leaderIndex = Number((await cluster.findLeaderName()).slice(-1));
const proxy = proxies.proxies[(leaderIndex + Number(IS_CONTROL)) % 3];
for (const sender of [proxy.source, proxy.target]) proxy.blockSender(sender);
await sleep(15_000);
await cluster.waitForHistory(ada);
const teleport = () => cluster.callApi("teleport", { object: "ada", x: 60, y: 60 }, { "Idempotency-Key": "teleport" });
expectEqual("the status of a query", (await cluster.callApi("object?object=ada")).status, 200);
expectEqual("the status of a teleport", (await teleport()).status, IS_CONTROL ? 200 : 503);
proxy.unblockAll();
await waitUntil("the teleport succeeds", async () => (await teleport()).status === 200);
