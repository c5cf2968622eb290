// A console that is cut off from one healthy shard refuses an invoke there, which needs only its gateway link.
// --control cuts it off from every shard.
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, hasOption, sleep, teleportPlayer } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: PAYMENT_SCRIPT, async configureProcesses(cluster) {
  proxies = await cluster.addConsoleProxies();
} });
const bob = await cluster.connectClient("bob");
await teleportPlayer(bob, 1900, 1900);
await cluster.requireApi("revive", { account: "bob" });
await cluster.waitForHistory(bob);
const leaderIndex = Number((await cluster.findLeaderName(1)).slice(-1));
for (const proxy of hasOption("--leader") ? [proxies.proxies[leaderIndex]] : proxies.proxies.slice(IS_CONTROL ? 0 : 3)) {
  for (const sender of [proxy.source, proxy.target]) proxy.blockSender(sender);
}
await sleep(13_000); // The console's limit for a leader's silence is 10 s.
const { status } = await cluster.callApi("invoke", { action: "pay", account: "bob" }, { "Idempotency-Key": "order-1" });
expectEqual("the status of an invoke in the healthy district 1", status, 200);
