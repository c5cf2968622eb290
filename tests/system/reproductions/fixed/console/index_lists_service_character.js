// After the first staff operation, an index of characters has the console's service character, with the starting cash and
// the gift of on_create. A leaderboard shows its account to players. --control omits the operation.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.character.fields]\nscore = { type = "integer" }\n[types.character.indexes]\nby_score = { fields = ["score"] }', script: `
nimbara.on_create("character", function(character) character.fields.score = 10 end)
nimbara.define_action("list_leaders", function()
  local accounts = {}
  for index, entry in ipairs(nimbara.query_index("character", "by_score", {is_descending = true})) do accounts[index] = entry.account end
  return accounts
end)` });
const ada = await cluster.connectClient("ada");
if (!IS_CONTROL) await cluster.requireApi("announce", { text: "Welcome" });
expectEqual("the accounts of the leaderboard", await callAction(ada, "list_leaders"), ["ada"]);
