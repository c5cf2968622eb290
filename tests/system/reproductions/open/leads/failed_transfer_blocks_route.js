// After a failed leadership transfer with imports in flight, the leader sends its acknowledgements to the wrong shards, which drop them.
// A source shard's window of 16 imports fills for good, so confirmed payments to that district never arrive, although every process is healthy again.
// --control has the same slow disk and paused follower, but no transfer.
import { Cluster, expectEqual, pollCondition, requireOk, sleep, teleportPlayer } from "../../harness/index.js";
import { failLeadershipTransfer, prepareSlowDisks } from "../../harness/failed_transfer.js";

const cluster = await Cluster.start({ shardCount: 4, configureProcesses: (stoppedCluster) => prepareSlowDisks(stoppedCluster, 1) });
const [recipient, ...payers] = await cluster.connectClients("recipient", "ada", "bob", "cyd");
await teleportPlayer(recipient, 200, 1800);
await teleportPlayer(payers[1], 1800, 200);
await teleportPlayer(payers[2], 1800, 1800);
let paymentCount = 0;
let isRunning = true;
const loops = payers.map(async (payer) => {
  for (; isRunning; await sleep(100 + 40 * Math.random())) {
    await requireOk(payer.actions.remotePay(recipient.self.id, 1));
    ++paymentCount;
  }
});
await sleep(1000);
// An attempt can miss, if the transfer reaches the other follower or few imports are in flight.
const hasWaitingOutbox = async () => (await cluster.fetchStatuses()).some((status) => Number(status.outbox_wait_ms) > 3000);
for (let attempt = 0; attempt < 4 && !(await hasWaitingOutbox()); ++attempt) {
  const endFaults = await failLeadershipTransfer(cluster, 1);
  await sleep(8000);
  await endFaults();
  await sleep(2000);
}
isRunning = false;
await Promise.all(loops);
await pollCondition(() => recipient.privateState.balance === 500 + paymentCount, 20_000);
console.log("outbox_wait_ms:", (await cluster.fetchStatuses()).map((status) => status.outbox_wait_ms));
expectEqual("the confirmed payments that have not arrived 20 s after the faults", 500 + paymentCount - recipient.privateState.balance, 0);
