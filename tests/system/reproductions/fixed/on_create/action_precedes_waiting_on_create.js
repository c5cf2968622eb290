// While on_create waits for an object of another district, the new player's actions run, and on_create then
// overwrites their confirmed changes. In --control on_create reads no other object.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: `
[types.character.fields]
job.type = "text"
is_created.type = "boolean"
[placements.office]
type = "prop"
unique_key = "office"
position_m = [1900, 500]`, script: `
nimbara.on_create("character", function(player)
  ${IS_CONTROL ? "" : 'assert(nimbara.find_by_key("office").position)'}
  player.fields.job, player.fields.is_created = "unemployed", true
end)
nimbara.define_action("set_job", function(player, job) player.fields.job = job end)
nimbara.define_action("get_job", function(player) return player.fields.is_created and player.fields.job end)` });
cluster.sendSignal(cluster.listReplicaNames(1), "SIGSTOP");
const client = await cluster.connectClient("ada");
const action = callAction(client, "set_job", "taxi");
await Promise.race([action, sleep(12_000)]);
cluster.sendSignal(cluster.listReplicaNames(1), "SIGCONT");
await action;
expectEqual("the job", await waitUntil("on_create has completed", () => callAction(client, "get_job")), "taxi");
