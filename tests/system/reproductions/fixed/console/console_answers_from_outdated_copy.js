// A console whose copy is seconds old answers with status 200 and no sign of that. --control pauses no replica.
import { Cluster, IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
await cluster.waitForHistory(await cluster.connectClient("ada"));
const isCurrent = async () => {
  const { status, body } = await cluster.callApi("object?object=ada");
  return status === 200 && !body.outdated_shards;
};
await waitUntil("the console is current", isCurrent);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(0), "SIGSTOP");
await sleep(4000);
const [object, players, history] = await Promise.all(["object?object=ada", "players", "history?object=ada"].map((query) => cluster.callApi(query)));
expectEqual("the status of object", object.status, IS_CONTROL ? 200 : 503);
expectEqual("the status of players", players.status, IS_CONTROL ? 200 : 503);
expectEqual("the outdated shard of a history", history.body.outdated_shards?.[0].shard, IS_CONTROL ? undefined : 0);
cluster.sendSignal(cluster.listReplicaNames(0), "SIGCONT");
await waitUntil("the console is current again", isCurrent);
