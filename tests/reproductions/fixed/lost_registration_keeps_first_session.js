// A forced recovery of shard 0 loses the registration of a character in shard 1. The next login creates a second
// character, and the first session continues. In --control the survivor has every entry.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, teleportPlayer } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2 });
let firstClient;
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  firstClient = await cluster.connectClient("ada");
  await teleportPlayer(firstClient, 1900, 50);
});
await callAction(await cluster.connectClient("ada"), "ping");
expectEqual("whether the first session is active", (await awaitResultCode(firstClient.actions.call("ping"))) === "ok", false);
