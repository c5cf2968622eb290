// A user is banned while its client's link stalls. A forced recovery of district 1 then loses the character's copy of the ban.
// Shard 0 still has the ban, `status` names no gap, and the session continues. --control loses no record.
import { Cluster, IS_CONTROL, ProxyGroup, awaitResultCode, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const proxies = await ProxyGroup.start(cluster.gateways);
const ada = await cluster.connectClient("ada", { gateways: proxies.addresses });
await teleportPlayer(ada, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("ada", 1);
await cluster.requireApi("announce", { text: "The console logs in" });

await forceRecovery(cluster, 1, IS_CONTROL, async () => {
  proxies.stallTraffic();
  await cluster.stopProcesses("gateway-0");
  cluster.startProcesses("gateway-0");
  await sleep(3000);
  await cluster.requireApi("ban", { account: "ada", reason: "Cheating" });
});
proxies.resumeTraffic();
await sleep(5000);
const code = await awaitResultCode((async () => ada.actions.call("ping"))(), 20_000);
const login = await Promise.race([cluster.startClient("ada").ready.then(() => "logged in", ({ reason }) => reason), sleep(20_000, "waiting")]);
expectEqual(`whether an action of the user succeeds (result ${code}) while its login is ${login}`, login === "banned" && code === "ok", false);
