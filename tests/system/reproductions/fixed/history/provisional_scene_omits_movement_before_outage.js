// While the history waits for stopped district 1, a scene in district 0 has a walk before and during the outage, but lacks up to 5 s
// between them, without a gap or a warning. In --control the history does not wait.
import { Cluster, IS_CONTROL, expectAtMost, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
const [ada, payer] = await cluster.connectClients("ada", "payer");
await teleportPlayer(payer, 1900, 1900);
ada.move({ x: 0, y: 1 });
const readScene = () => cluster.requireApi("scene?start=2m&seconds=600&x=50&y=50&radius=500");
const listSamples = async () => (await readScene()).tracks.filter(({ object }) => object.key === "account:ada")
  .flatMap(({ samples }) => samples).filter((sample) => sample[2] > 51).sort((first, second) => first[0] - second[0]);
await waitUntil("the scene has the walk", async () => (await listSamples()).length > 0);
await sleep(3000); // The next window of 5 s is in the console's memory.
if (!IS_CONTROL) cluster.sendSignal("console", "SIGSTOP");
await sleep(500);
await requireOk(payer.actions.remotePay(ada.self.id, 1));
await waitUntil("the payment arrives", () => ada.privateState.balance === 501);
if (IS_CONTROL) await cluster.waitForHistory(ada);
await cluster.stopProcesses(cluster.listReplicaNames(1));
cluster.sendSignal("console", "SIGCONT");
const stopTimeUs = Date.now() * 1000;
await waitUntil("the scene has later movement", async () => (await listSamples()).at(-1)[0] > stopTimeUs + 5e6);
const samples = await listSamples();
const intervalsS = samples.slice(1).map((sample, index) => (sample[0] - samples[index][0]) / 1e6);
expectAtMost(`the longest interval between two samples in seconds, with ${(await readScene()).gaps.length} gaps`, Math.max(...intervalsS), 1.5);
