// An object's timers wait while its on_create handler searches near a paused district. --control omits the pause.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.crate]\nkind = "container"', script: `
nimbara.define_action("build", function(player)
  nimbara.set_timer(nimbara.create_object("crate", {position = player}), "announce", 1)
end)
nimbara.on_create("crate", function(container) nimbara.find_nearby(container, 5) end)
nimbara.on_timer("announce", function(container) nimbara.emit_event("announcement", 1, {near = container}) end)` });
const client = await cluster.connectClient("builder");
await teleportPlayer(client, 740, 500);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(1000);
let eventCount = 0;
client.onEvent("announcement", () => ++eventCount);
await callAction(client, "build");
expectEqual("whether the timer fires within 6 s", await pollCondition(() => eventCount > 0, 6000), true);
