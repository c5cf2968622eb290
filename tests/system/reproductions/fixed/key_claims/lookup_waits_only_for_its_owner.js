// While district 3 is paused, 300 timers look up the key of its car. A timer in district 0 still finds the car of district 1.
// --control omits the pause.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, tables: `
[types.sign]
kind = "prop"
[placements]
near = { type = "vehicle", position_m = [500, 1500], unique_key = "near" }
far = { type = "vehicle", position_m = [1500, 1500], unique_key = "far" }`, script: `
nimbara.define_action("start_lookups", function(player, options)
  for _ = 1, options.count do
    nimbara.set_timer(nimbara.create_object("sign", {position = player}), "look_up", 0, {arguments = {key = options.key, player = player}})
  end
end)
nimbara.on_timer("look_up", function(_, lookup)
  if nimbara.find_by_key(lookup.key) then nimbara.mint_money(lookup.player, 1) end
end)` });
const ada = await cluster.connectClient("ada");
const waitForCount = (count) => pollCondition(() => ada.privateState.balance >= 500 + count, 60_000);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(3), "SIGSTOP");
await callAction(ada, "start_lookups", { key: "far", count: 300 });
await callAction(ada, "start_lookups", { key: "near", count: 1 });
expectEqual("whether the lookup in a running district has ended", await waitForCount(1), true);
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(3), "SIGCONT");
expectEqual("whether all lookups have ended", await waitForCount(301), true);
