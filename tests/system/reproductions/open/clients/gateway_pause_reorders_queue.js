// After the only gateway was paused for 13 s, a free slot goes to a login from the middle of the queue, although every
// client has stayed connected. The leader has dropped the entries, and grants the slot to the first repeated request.
// --control pauses the gateway for 3 s.
import { Cluster, IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_player_count = 1" });
let onlineClient = await cluster.connectClient("first");
const queuedClients = [];
for (let index = 0; index < 20; ++index) {
  await new Promise((onQueue) => queuedClients.push(cluster.startClient(`player${index}`, { onQueue })));
}
for (let trial = 1; trial <= 3; ++trial) {
  await sleep(3000);
  cluster.sendSignal("gateway-0", "SIGSTOP");
  await sleep(IS_CONTROL ? 3000 : 13_000);
  cluster.sendSignal("gateway-0", "SIGCONT");
  await onlineClient.logout();
  onlineClient = await waitUntil("a queued login is admitted", () => queuedClients.find((client) => client.isLoggedIn));
  expectEqual(`the queue position of the admitted login in trial ${trial}`, queuedClients.indexOf(onlineClient) + 1, 1);
  queuedClients.shift();
}
