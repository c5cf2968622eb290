// An `allowlist` of a new account has no result after shard 0's replicas, and then the gateways, were paused.
// The environment variables SEED and ROUND_COUNT select the durations of the pauses, and repeat them.
// With --slow every process then runs for 20 ms of each 200, like a sanitized build.
// Variants: --slow
import { Random } from "../../../../audit/support.js";
import { Cluster, expectEqual, hasOption, pollCondition, sleep } from "../../harness/index.js";

const random = new Random(Number(process.env.SEED ?? 1));
const cluster = await Cluster.start({ shardCount: 2, gatewayCount: 2, hasConsole: true });
async function pauseProcesses(names, durationMs) {
  cluster.sendSignal(names, "SIGSTOP");
  await sleep(durationMs);
  cluster.sendSignal(names, "SIGCONT");
}
await cluster.requireApi("announce", { text: "The service character logs in" });
for (let round = 0; round < Number(process.env.ROUND_COUNT ?? 1); ++round) {
  await pauseProcesses(cluster.listReplicaNames(0), random.drawInteger(1000, 8000));
  await sleep(random.drawInteger(0, 200));
  await pauseProcesses(["gateway-0", "gateway-1"], random.drawInteger(500, 3000));
  let response;
  let isPending = true;
  const throttling = (async () => {
    for (; isPending && hasOption("--slow"); await sleep(20)) await pauseProcesses([...cluster.commandLines.keys()], 180);
  })();
  await pollCondition(async () => {
    response = await cluster.callApi("allowlist", { account: `user${round}` }, { "Idempotency-Key": `round-${round}` });
    return ![202, 503].includes(response.status);
  }, hasOption("--slow") ? 180_000 : 30_000);
  isPending = false;
  await throttling;
  expectEqual(`the status in round ${round} (${JSON.stringify(response.body)})`, response.status, 200);
}
