// An action whose query depends on its actor's position reruns until it times out, if the actor walks and a round trip
// between the node and the log takes longer than a step (60 ms here). In --control the actor stands.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({
  tables: '[types.marker]\nkind = "record"\nfields.x = { type = "number" }\nindexes.by_x = { fields = ["x"] }',
  script: `nimbara.define_action("count_markers", function(player)
    return #nimbara.query_index("marker", "by_x", {min = player.position.x - 100, max = player.position.x + 100})
  end)`,
  configureProcesses: async (cluster) => (proxies = await cluster.addProxies("node-0", 0)),
});
const ada = await cluster.connectClient("ada");
proxies.setDelay(30);
if (!IS_CONTROL) setInterval(() => ada.move({ x: 1.5, y: 0 }), 200);
await sleep(1000);
expectEqual("the result of the action", await awaitResultCode(ada.actions.call("count_markers"), 30_000), "ok");
