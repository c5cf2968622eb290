// A comparator raises an error inside pcall(table.sort, ...), as for an entry without the compared field. The list then has one element twice and
// lacks another. Lua's own sort leaves a permutation. In --control no comparison fails.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ script: `
nimbara.define_action("rank", function()
  local entries = {{name = "bob", score = 5, time = 10}, {name = "ada", score = 6}, {name = "cyd", score = 1}, {name = "dan", score = 5${IS_CONTROL ? ", time = 9" : ""}}}
  pcall(table.sort, entries, function(left, right)
    if left.score ~= right.score then return left.score < right.score end
    return left.time < right.time
  end)
  local names = {}
  for index, entry in ipairs(entries) do names[index] = entry.name end
  return names
end)` });
const ada = await cluster.connectClient("ada");
const names = await callAction(ada, "rank");
expectEqual("the names in the list", names.sort(), ["ada", "bob", "cyd", "dan"]);
