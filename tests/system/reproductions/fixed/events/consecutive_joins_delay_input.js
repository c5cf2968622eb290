// A client joins its 30 channels at once. Each join now waits for its own round trip to a district 200 ms away, so the player's next
// action waits over 6 s without any fault. --control omits the latency.
import { IS_CONTROL, callAction, expectAtMost } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const channels = Array.from({ length: 30 }, (_, index) => `radio${index}`);
const { cluster, setRoundTrips } = await startProxiedCluster({ shardCount: 2, tables: channels.map((name) => `[channels.${name}]\nis_open = true\n`).join("") });
const client = await cluster.connectClient("ada");
const getShard = (name) => Math.floor(getProcessIndex(name) / 3);
setRoundTrips((source, target) => (!IS_CONTROL && isReplica(source) && getShard(source) !== getShard(target) ? 200 : 0));
const startTime = performance.now();
for (const name of channels) void client.actions.joinChannel(name);
await callAction(client, "ping");
expectAtMost("the delay of the next action in ms", Math.round(performance.now() - startTime), 5000);
