// While the history waits for stopped district 3, `players` omits a player who is online throughout, and teleports between
// two healthy districts. In --control the console has read the stopped district's last record.
import { Cluster, IS_CONTROL, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, hasConsole: true });
const [ada, payer] = await cluster.connectClients("ada", "payer");
await teleportPlayer(payer, 1900, 1900);
await cluster.waitUntilConsoleShowsShard("payer", 3);
if (!IS_CONTROL) cluster.sendSignal("console", "SIGSTOP");
await sleep(500);
await requireOk(payer.actions.remotePay(ada.self.id, 1));
await waitUntil("the payment arrives", () => ada.privateState.balance === 501);
if (IS_CONTROL) await cluster.waitForEntry("ada", ({ name }) => name === "transfer.deliver").then(() => sleep(1000));
await cluster.stopProcesses(cluster.listReplicaNames(3));
cluster.sendSignal("console", "SIGCONT");
await waitUntil("the console shows the payment", async () => (await cluster.callApi("object?object=ada")).body.balance === 501);

for (let teleportCount = 1; teleportCount <= 50; ++teleportCount) {
  await teleportPlayer(ada, teleportCount % 2 ? 1900 : 50, 50);
  for (let requestCount = 0; requestCount < 15; ++requestCount, await sleep(15)) {
    const { players } = await cluster.requireApi("players");
    expectEqual(`whether \`players\` has ada after teleport ${teleportCount}`, players.some(({ account }) => account === "ada"), true);
  }
}
