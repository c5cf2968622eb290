// While an added on_create waits for an object of another district, an existing player's action runs, and the handler
// then overwrites its confirmed change. In --control that district keeps its node.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const firstScript = `
nimbara.define_action("set_job", function(player, job) player.fields.job = job end)
nimbara.define_action("get_job", function(player) return player.fields.is_created and player.fields.job end)`;
const cluster = await Cluster.start({ shardCount: 2, script: firstScript, tables: `
[types.character.fields]
job.type = "text"
is_created.type = "boolean"
[placements.office]
type = "prop"
unique_key = "office"
position_m = [1900, 500]` });
const client = await cluster.connectClient("ada");
await callAction(client, "ping");
if (!IS_CONTROL) await cluster.stopProcesses("node-1");
await cluster.saveFiles({ "scripts/jobs.lua": `
nimbara.on_create("character", function(player)
  assert(nimbara.find_by_key("office").position)
  player.fields.job, player.fields.is_created = "unemployed", true
end)
nimbara.define_action("check_reload", function() end)` });
const action = waitUntil("the node has loaded the edit", async () => (await client.actions.call("check_reload")).isOk)
  .then(() => callAction(client, "set_job", "taxi"));
await Promise.race([action, sleep(5000)]);
if (!IS_CONTROL) cluster.startProcesses("node-1");
await action;
expectEqual("the job", await waitUntil("on_create has completed", () => callAction(client, "get_job")), "taxi");
