// An object keeps at most 4 calls of on_incapacitation, and drops further ones silently. While the handler has an error, a player
// is incapacitated and healed 8 times; after the corrected reload it runs only 4 times. With --burst the handler is correct, and
// the 8 actions arrive together. --control has the correct handler, and pauses between the actions.
// Variants: --burst
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, sleep } from "../../harness/index.js";

const isBurst = hasOption("--burst") && !IS_CONTROL;
const makeScript = (hasError) => `
nimbara.on_incapacitation(function(target) target.fields.${hasError ? "deaths" : "death_count"} = target.fields.death_count + 1 end)
nimbara.define_action("lose_round", function(player)
  nimbara.change_health(player, -100)
  nimbara.change_health(player, 100)
end)
nimbara.define_action("get_count", function(player) return player.fields.death_count end)`;
const cluster = await Cluster.start({ tables: '[types.character.fields]\ndeath_count = { type = "integer" }', script: makeScript(!IS_CONTROL && !isBurst) });
const client = await cluster.connectClient("ada");
const results = [];
for (let round = 0; round < 8; ++round) {
  results.push(callAction(client, "lose_round"));
  if (!isBurst) await sleep(200);
}
await Promise.all(results);
await cluster.applyFiles({ "scripts/main.lua": makeScript(false) });
await sleep(3000);
expectEqual("the number of completed on_incapacitation calls after 8 incapacitations", await callAction(client, "get_count"), 8);
