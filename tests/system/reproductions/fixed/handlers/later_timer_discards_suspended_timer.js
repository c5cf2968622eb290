// While a timer's search is suspended, a later timer deletes the object, so the due timer never completes.
// --control omits the pause of the neighbouring district.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, script: `
nimbara.define_action("start_round", function(player)
  local marker = nimbara.create_object("prop", {position = player})
  nimbara.set_timer(marker, "pay", 1)
  nimbara.set_timer(marker, "delete", 3)
end)
nimbara.on_timer("pay", function(marker)
  for _, entry in ipairs(nimbara.find_nearby(marker, 5, {kind = "character"})) do nimbara.mint_money(entry.object, 100) end
end)
nimbara.on_timer("delete", function(marker) nimbara.delete_object(marker) end)` });
const client = await cluster.connectClient("ada");
await teleportPlayer(client, 740, 500);
await callAction(client, "start_round");
if (!IS_CONTROL) cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
await sleep(4000);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
await pollCondition(() => client.privateState.balance === 600, 15_000);
expectEqual("the balance", client.privateState.balance, 600);
