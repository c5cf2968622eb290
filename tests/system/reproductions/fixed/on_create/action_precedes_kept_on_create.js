// A character's action precedes its failed on_create, whose retry overwrites the change. --control has no error in on_create.
import { Cluster, IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";

const makeScript = (hasError) => `
nimbara.on_create("character", function(player)
  assert(not ${hasError}, "a bug in on_create")
  player.fields.job = "unemployed"
  nimbara.mint_money(player, 100)
end)
nimbara.define_action("set_job", function(player, job) player.fields.job = job end)
nimbara.define_action("get_job", function(player) return player.fields.job end)`;
const cluster = await Cluster.start({ tables: '[types.character]\nfields.job.type = "text"', script: makeScript(!IS_CONTROL) });
const client = await cluster.connectClient("ada");
const { isOk } = await client.actions.call("set_job", "taxi");
await cluster.applyFiles({ "scripts/main.lua": makeScript(false) });
await waitUntil("on_create has completed", () => client.privateState.balance === 600);
expectEqual("the job", await callAction(client, "get_job"), isOk ? "taxi" : "unemployed");
