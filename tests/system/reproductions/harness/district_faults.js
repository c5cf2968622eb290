// States of a city of two districts that take several steps to reach.
import assert from "node:assert";
import { Cluster, IS_CONTROL, awaitResultCode, requireOk, sleep, teleportPlayer, waitUntil } from "./index.js";

// Pauses node-1 so that an action of `lender` has no result for `timeoutMs`. The action "credit" borrows its argument.
export async function pauseNodeDuringLoan(cluster, lender, borrower, timeoutMs) {
  for (let attempt = 0; ; ++attempt) {
    assert(attempt < 100, "no pause of the borrower's node began during a loan");
    const results = Array.from({ length: 30 }, () => borrower.actions.call("credit", lender.self.id));
    await results[3];
    await sleep(attempt % 20);
    cluster.sendSignal("node-1", "SIGSTOP");
    await sleep(200);
    if ((await awaitResultCode(lender.actions.call("ping"), timeoutMs)) === "no_result") break;
    cluster.sendSignal("node-1", "SIGCONT");
    await Promise.all(results);
  }
}

// Teleports players of gateway-1 between the districts, until the ticks of shard 0 lead the slots by `leadMs`.
export async function raiseTickLead(cluster, leadMs) {
  const [speaker, walker, ...travelers] = await Promise.all(Array.from({ length: 14 }, (_, index) =>
    cluster.connectClient(`player${index}`, { gateways: [cluster.gateways[1]] })));
  await teleportPlayer(speaker, 1800, 50);
  walker.move({ x: 0, y: 1 });
  await walker.confirmMove();
  const getTickOffsetMs = () => 50 * walker.self.tick - performance.now();
  const finalOffsetMs = getTickOffsetMs() + leadMs;
  await Promise.all(travelers.map(async (traveler) => {
    for (let index = 0; getTickOffsetMs() < finalOffsetMs; ++index) {
      await teleportPlayer(traveler, index % 2 ? 200 : 1800, 1000);
      await sleep(100 * Math.random());
    }
  }));
  return { speaker, walker };
}

// Stops shard 1 before the console has read its payment to ada. With --control, the console has read it.
export async function stopShardAfterUnreadPayment() {
  const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
  const [ada, payer] = await cluster.connectClients("ada", "payer");
  await teleportPlayer(payer, 1900, 1900);
  if (!IS_CONTROL) cluster.sendSignal("console", "SIGSTOP");
  await sleep(500); // The replicas answer its outstanding requests.
  await requireOk(payer.actions.remotePay(ada.self.id, 1));
  await waitUntil("the payment arrives", () => ada.privateState.balance === 501);
  if (IS_CONTROL) await cluster.waitForHistory(ada);
  await cluster.stopProcesses(cluster.listReplicaNames(1));
  cluster.sendSignal("console", "SIGCONT");
  return { cluster, ada };
}
