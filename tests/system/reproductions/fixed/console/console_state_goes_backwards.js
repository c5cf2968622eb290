// When a stopped district returns, the console drops its second state up to 256 entries early, so `object` omits an
// operation that it has confirmed and shown. In --control the console has read the payment, and needs no second state.
// Takes about 70 s.
import { Cluster, IS_CONTROL, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const [ada, payer] = await cluster.connectClients("ada", "payer");
await teleportPlayer(payer, 1900, 1900);
await cluster.requireApi("revive", { account: "ada" });
for (let trial = 0, balance = 500; trial < 6; ++trial) {
  if (!IS_CONTROL) cluster.sendSignal("console", "SIGSTOP");
  await sleep(500); // The replicas answer its outstanding requests.
  await requireOk(payer.actions.remotePay(ada.self.id, 1));
  await waitUntil("the payment arrives", () => ada.privateState.balance === balance + 1);
  if (IS_CONTROL) await cluster.waitForHistory(ada);
  cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
  cluster.sendSignal("console", "SIGCONT");
  await cluster.requireApi("mint", { account: "ada", amount: 1000, reason: "test" });
  balance += 1001;
  await waitUntil("the console shows the mint", async () => (await cluster.requireApi("object?object=ada")).balance === balance);
  // One replica stays paused. In some trial it is the one from which the console reads.
  cluster.sendSignal(cluster.listReplicaNames(1).filter((_, index) => index !== trial % 3), "SIGCONT");
  for (const deadline = performance.now() + 5000; performance.now() < deadline; await sleep(4)) {
    const { status, body } = await cluster.callApi("object?object=ada");
    if (status === 200) expectEqual(`the balance in trial ${trial}`, body.balance, balance);
  }
  cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
  await cluster.waitForHistory(payer);
}
