// A client disappears without a logout, and the log leader is paused 35 s later. That failover, which takes under 1 s,
// restarts the 45 s timeout, so the character stays online and keeps its slot for 80 s. --control omits the pause.
// Takes about 90 s.
import { Cluster, IS_CONTROL, expectAtMost, pollCondition, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const [observer, client] = await cluster.connectClients("observer", "ada");
const { id } = client.self;
await waitUntil("the observer sees the character", () => observer.objects.has(id));
const leaderName = await cluster.findLeaderName();
client.abortSession();
const abortTime = performance.now();
await sleep(35_000);
if (!IS_CONTROL) cluster.sendSignal(leaderName, "SIGSTOP");
await pollCondition(() => !observer.objects.has(id), 60_000);
expectAtMost("the time in s for which the character has stayed online", Math.round((performance.now() - abortTime) / 1000), 55);
