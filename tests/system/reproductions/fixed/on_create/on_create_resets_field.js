// A removed on_create that is restored with a comment overwrites a confirmed change. --control restores it unchanged.
import { Cluster, IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";

const actions = `nimbara.define_action("set_job", function(player, job) player.fields.job = job end)
nimbara.define_action("get_job", function(player) return player.fields.job end)\n`;
const handler = 'nimbara.on_create("character", function(player) player.fields.job = "unemployed" end)';
const cluster = await Cluster.start({ tables: '[types.character.fields]\njob.type = "text"', script: actions + handler });
const client = await cluster.connectClient("ada");
await callAction(client, "set_job", "taxi");
await cluster.applyFiles({ "scripts/main.lua": actions });
await cluster.applyFiles({ "scripts/main.lua": `${actions}${handler}${IS_CONTROL ? "" : " -- The first job."}\nnimbara.define_action("check_reload", function() end)` });
await waitUntil("the node has loaded the edit", async () => (await client.actions.call("check_reload")).isOk);
expectEqual("the job", await callAction(client, "get_job"), "taxi");
