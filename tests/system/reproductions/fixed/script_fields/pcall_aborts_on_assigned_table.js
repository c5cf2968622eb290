// Each pcall converts every table that was empty at its assignment, so a handler that reassigns a valid table exceeds a limit.
// By default the table temporarily exceeds 8 KiB; with --loop the conversions exceed the instruction limit. --control omits the first assignment.
// Variants: --loop
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.character]\nfields.scores.type = "table"', script: `
nimbara.define_action("rank_scores", function(player, row_count)
  local scores = {}
  if not ${IS_CONTROL} then player.fields.scores = scores end
  for index = 1, row_count do
    scores[index] = {index, index % 7}
    if ${hasOption("--loop")} then pcall(assert, index % 2 == 0) end
  end
  pcall(nimbara.mint_money, player, 100)
  while #scores > 10 do table.remove(scores) end
  player.fields.scores = scores
  return #player.fields.scores
end)` });
const client = await cluster.connectClient("ada");
const result = await callAction(client, "rank_scores", hasOption("--loop") ? 350 : 700).catch((error) => error.message);
console.log(cluster.readLog("node-0").split("\n").filter((line) => /limit|instructions/.test(line)).join("\n"));
expectEqual("the count of saved rows", result, 10);
