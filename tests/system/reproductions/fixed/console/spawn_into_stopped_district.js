// While a district is down, `spawn` into it is accepted instead of refused. --control spawns in the healthy district.
import { Cluster, IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true });
await cluster.requireApi("announce", { text: "The console logs in" });
await cluster.stopProcesses(cluster.listReplicaNames(1));
await waitUntil("the console detects the outage", async () => (await cluster.requireApi("players")).outdated_shards);
await sleep(2000);
const { status } = await cluster.callApi("spawn", { type: "vehicle", x: IS_CONTROL ? 100 : 1900, y: 1900 });
expectEqual("the status of the spawn", status, IS_CONTROL ? 200 : 503);
expectEqual("the number of saved spawns", (await cluster.requireApi("log?command=spawn")).operations.length, IS_CONTROL ? 1 : 0);
