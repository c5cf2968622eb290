// A handler ends with an error if it gives a table, after its assignment, keys that no field can hold, although the field
// has its copy. --control assigns another table.
import { Cluster, IS_CONTROL, expectEqual } from "../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.character]\nfields.scores.type = "table"', script: `
nimbara.define_action("reset_scores", function(player)
  local scores = {}
  player.fields.scores = ${IS_CONTROL ? "{}" : "scores"}
  scores[7] = true
end)` });
const client = await cluster.connectClient("ada");
expectEqual("the result of the action", (await client.actions.call("reset_scores")).code, "ok");
