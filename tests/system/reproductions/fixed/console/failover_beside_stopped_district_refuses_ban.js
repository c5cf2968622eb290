// The servers are 100 ms apart, and shard 1 is down. An ordinary failover of shard 0 then makes the ban of
// an offline player of district 0 end as UNAVAILABLE, if another ban is queued behind it. --control leaves shard 1 running.
// Takes about 60 s.
import { IS_CONTROL, expectEqual, runCommand, sleep, waitUntil } from "../../harness/index.js";
import { startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({ shardCount: 2, hasConsole: true });
const accounts = Array.from({ length: 25 }, (_, index) => `player${index}`);
await Promise.all(accounts.map(async (account) => {
  const client = cluster.startClient(account);
  await client.ready;
  await client.logout();
}));
await cluster.requireApi("announce", { text: "The console logs in" });
setRoundTrips(() => 100);
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(1));
for (let round = 0; round < 5; ++round) {
  await sleep(7000); // An outage counts after 5 s under each leader.
  const { address } = await waitUntil("shard 0 has a leader", async () => {
    const { stdout } = await runCommand("status", cluster.directory, "--json", "--timeout", 1);
    return JSON.parse(stdout.split("\n")[0])?.replicas.find((replica) => replica.is_leader);
  });
  const leaderName = `replica-${cluster.replicas.indexOf(address)}`;
  const responses = Promise.all(accounts.slice(5 * round, 5 * round + 5).map((account) => cluster.callApi("ban", { account, reason: "Cheating" })));
  await sleep(110 + 15 * round);
  cluster.sendSignal(leaderName, "SIGSTOP");
  expectEqual(`the number of refused bans in round ${round}`, (await responses).filter(({ body }) => body.result === "UNAVAILABLE").length, 0);
  cluster.sendSignal(leaderName, "SIGCONT");
}
