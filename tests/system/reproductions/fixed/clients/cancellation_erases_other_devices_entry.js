// One character waits in the queue on two devices, and the player cancels on the first. Shard 0 erases the entry of the second device, so a
// later login takes the next slot. --control leaves the first device waiting.
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_player_count = 1" });
const holder = await cluster.connectClient("holder");
async function queueLogin(account) {
  let hasPosition = false;
  const client = cluster.startClient(account, { onQueue: ({ position }) => (hasPosition ||= position > 0) });
  client.ready.catch(() => {});
  await waitUntil(`${account} is in the queue`, () => hasPosition);
  return client;
}
const firstDevice = await queueLogin("ada");
const bob = await queueLogin("bob");
const secondDevice = await queueLogin("ada");
if (!IS_CONTROL) await firstDevice.logout();
await holder.logout();
const clients = [["ada", firstDevice], ["ada", secondDevice], ["bob", bob]];
expectEqual("the account that got the slot", await Promise.any(clients.map(([account, client]) => client.ready.then(() => account))), "ada");
