// While one district is down, list_online_players gets no answer in a healthy one. --control stops no shard.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: 'nimbara.define_action("count", function() return #nimbara.list_online_players() end)' });
const client = await cluster.connectClient("ada");
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(1));
expectEqual("the result", await awaitResultCode(client.actions.call("count")), "ok");
