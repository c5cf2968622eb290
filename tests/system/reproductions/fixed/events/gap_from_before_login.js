// A session that logs in after the replicas' restart gets has_event_gap at its switch to a gateway that has restarted too.
// --control doesn't restart the replicas.
import { Cluster, IS_CONTROL, callAction, expectEqual, recordChat } from "../../harness/index.js";

function configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(0)) cluster.commandLines.get(name).push("--checkpoint-interval", 4096);
}

const cluster = await Cluster.start({ gatewayCount: 2, configureProcesses });
await cluster.stopProcesses("gateway-1");
const earlierClient = await cluster.connectClient("ada");
for (let count = 0; count < 100; ++count) await callAction(earlierClient, "ping"); // Exceeds the checkpoint interval.
if (!IS_CONTROL) {
  await cluster.stopProcesses(cluster.listReplicaNames(0));
  cluster.startProcesses(cluster.listReplicaNames(0));
}
await callAction(earlierClient, "ping");
const client = await cluster.connectClient("bob");
const chat = recordChat(client);
cluster.startProcesses("gateway-1");
await cluster.stopProcesses("gateway-0");
await callAction(client, "ping");
expectEqual("has_event_gap", chat.hasEventGap, false);
