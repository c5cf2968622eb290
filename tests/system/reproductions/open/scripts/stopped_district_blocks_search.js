// While one district is down, find_nearby gets no answer 1.9 km from it, although that district has never sent an object there. With
// --channel, send_channel_message waits. --control stops no shard.
// Variants: --channel
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, hasOption } from "../../harness/index.js";

const call = hasOption("--channel") ? 'nimbara.send_channel_message(player, "*", "ping")' : "nimbara.find_nearby(player, 5)";
const cluster = await Cluster.start({ shardCount: 2, sideM: 4000, script: `
nimbara.on_message("ping", function() end)
nimbara.define_action("run", function(player) ${call} end)` });
const client = await cluster.connectClient("ada");
if (!IS_CONTROL) await cluster.stopProcesses(cluster.listReplicaNames(1));
expectEqual("the result", await awaitResultCode(client.actions.call("run")), "ok");
