// A handler that fills a table after its assignment ends with an error if an unrelated pcall has failed in between.
// --control assigns another table.
import { Cluster, IS_CONTROL, expectEqual } from "../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.character]\nfields.scores.type = "table"', script: `
nimbara.define_action("reset_scores", function(player)
  local scores = {}
  player.fields.scores = ${IS_CONTROL ? "{}" : "scores"}
  pcall(error) scores[1] = 10
end)` });
const client = await cluster.connectClient("ada");
expectEqual("the result of the action", (await client.actions.call("reset_scores")).code, "ok");
