// A forced recovery of shard 1 loses both the import and the export of a character that is now in shard 2.
// Its account can't log in. In --control the survivor has every entry.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, teleportPlayer } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 4 });
const client = await cluster.connectClient("ada");
await forceRecovery(cluster, 1, IS_CONTROL, async () => {
  await teleportPlayer(client, 50, 1900);
  await teleportPlayer(client, 1900, 50);
  await client.logout();
});
await cluster.stopProcesses("gateway-0");
cluster.startProcesses("gateway-0");
const nextClient = cluster.startClient("ada");
const loginCode = await awaitResultCode(nextClient.ready.then(() => nextClient.actions.call("ping")), 35_000);
expectEqual("the result of the login", loginCode, "ok");
