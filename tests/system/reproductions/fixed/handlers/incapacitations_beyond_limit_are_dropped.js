// While on_incapacitation has an error, every confirmed incapacitation must keep its call, also at the limit of 16.
import { Cluster, awaitResultCode, callAction, expectEqual, pollCondition } from "../../harness/index.js";

const makeScript = (field) => `
nimbara.on_incapacitation(function(target) target.fields.${field} = target.fields.death_count + 1 end)
nimbara.define_action("lose_round", function(player)
  nimbara.change_health(player, -100)
  nimbara.change_health(player, 100)
end)
nimbara.define_action("get_count", function(player) return player.fields.death_count end)`;
const cluster = await Cluster.start({ tables: '[types.character.fields]\ndeath_count = { type = "integer" }', script: makeScript("undefined_field") });
const client = await cluster.connectClient("ada");
const codes = await Promise.all(Array.from({ length: 18 }, () => awaitResultCode(client.actions.call("lose_round"))));
expectEqual("the results", codes, [...Array(16).fill("ok"), "limit_exceeded", "limit_exceeded"]);
await cluster.applyFiles({ "scripts/main.lua": makeScript("death_count") });
await pollCondition(async () => (await callAction(client, "get_count")) === 16, 20_000);
expectEqual("the count of completed calls", await callAction(client, "get_count"), 16);
