// District 1 is paused. A player of district 0 gets 300 messages whose handler calls find_nearby, 900 m from that district. A later
// payment with a message that has no handler then does not arrive, because the waiting messages fill the target's delivery window.
// --control sends 200 such messages.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("send_alarms", function(player, target)
  for _ = 1, 50 do nimbara.send_message(player, target, "alarm") end
end)
nimbara.on_message("alarm", function(player) nimbara.find_nearby(player, 5) end)
nimbara.define_action("pay", function(player, target) nimbara.send_message(player, target, "gift", {money = 100}) end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(1000);
for (let index = 0; index < (IS_CONTROL ? 4 : 6); ++index) await callAction(ada, "send_alarms", bob.self.id);
await callAction(ada, "pay", bob.self.id);
await pollCondition(() => bob.privateState.balance === 600, 15_000);
expectEqual("the receiver's balance after 15 s", bob.privateState.balance, 600);
