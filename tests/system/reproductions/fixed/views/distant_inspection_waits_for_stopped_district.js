// An inspection of a container that is in view, but 90 m away in a stopped district, gets no answer instead of a refusal.
// --control keeps that district running.
import { Cluster, IS_CONTROL, expectEqual, findObject, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[placements.stash]\ntype = "container"\nposition_m = [1020, 500]' });
await cluster.waitForObjects(1);
const client = await cluster.connectClient("ada");
await teleportPlayer(client, 930, 500);
const stash = await findObject(client, "container");
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(1));
await sleep(3000);
let hasAnswer = false;
client.on("inspection", () => (hasAnswer = true));
client.inspect(stash);
expectEqual("whether the inspection has an answer within 25 s", await pollCondition(() => hasAnswer, 25_000), true);
