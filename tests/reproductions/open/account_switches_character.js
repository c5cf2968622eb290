// A forced recovery of shard 0 loses the registration of a character in shard 1. The next login creates a second character,
// which gets an item. The first session continues, and its arrival in shard 0 takes the account's key, so the item is
// unreachable. In --control the survivor has every entry.
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep, teleportPlayer } from "../harness/index.js";
import { forceRecovery } from "../harness/recovery.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.book]\nkind = "item"' });
let firstClient;
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  firstClient = await cluster.connectClient("ada");
  await teleportPlayer(firstClient, 1900, 50);
});
const secondClient = await cluster.connectClient("ada");
await callAction(secondClient, "mint", { type: "book", quantity: 1 });
const isFirstSessionActive = (await awaitResultCode(firstClient.actions.call("travel", { x: 50, y: 50 }))) === "ok";
await sleep(2000);
await secondClient.logout();
const thirdClient = await cluster.connectClient("ada");
await callAction(thirdClient, "ping");
expectEqual("the outcome", { isFirstSessionActive, itemCount: [...thirdClient.privateState.inventory].length }, { isFirstSessionActive: false, itemCount: 1 });
