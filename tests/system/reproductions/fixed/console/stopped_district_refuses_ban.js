// While shard 1 is down, bans of offline players of the healthy district 0 end as UNAVAILABLE if shard 0
// stalls for 1.5 s and another ban is queued. The same key then returns that refusal. --control leaves shard 1 running.
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, async configureProcesses(city) {
  (await city.addProxies("node-0", 0)).setDelay(40); // It lengthens the interval in which the request for a target is unanswered.
} });
const accounts = Array.from({ length: 240 }, (_, index) => `player${index}`);
for (let index = 0; index < accounts.length; index += 40) {
  await Promise.all(accounts.slice(index, index + 40).map(async (account) => {
    const client = cluster.startClient(account);
    await client.ready;
    await client.logout();
  }));
}
await cluster.requireApi("announce", { text: "The console logs in" });
await sleep(1000);
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(1));
await sleep(6000); // An outage counts after 5 s.

const replicaNames = cluster.listReplicaNames(0);
for (let round = 0; round < 12; ++round) {
  const responses = Promise.all(accounts.slice(20 * round, 20 * round + 20).map((account) =>
    cluster.callApi("ban", { account, reason: "Cheating" }, { "Idempotency-Key": `ban-${account}` })));
  await sleep(30 + 12 * round);
  cluster.sendSignal(replicaNames, "SIGSTOP");
  await sleep(1500);
  cluster.sendSignal(replicaNames, "SIGCONT");
  const refusedAccounts = (await responses).filter(({ body }) => body.result === "UNAVAILABLE").map(({ body }) => body.arguments.account);
  expectEqual(`the accounts whose ban was refused in round ${round}`, refusedAccounts, []);
  await sleep(500);
}
