// A player who stands 0.8 m from a district when its shard pauses can't walk away from it. --control omits the pause.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2 });
const client = await cluster.connectClient("walker");
await teleportPlayer(client, 999.2, 500);
await sleep(2000);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(1000);
client.move({ x: -8, y: 0 });
await callAction(client, "ping");
expectEqual("whether the player walks 10 m away from the border within 25 s", await pollCondition(() => client.self.x < 990, 25_000), true);
