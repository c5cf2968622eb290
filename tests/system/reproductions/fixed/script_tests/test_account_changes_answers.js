// The hidden account of `nimbara test` runs on_create and is listed by query_index. So after a test has merely read a
// property, the same actions get other answers than in a real city. In --control the test reads no property.
import { Cluster, IS_CONTROL, callAction, expectEqual, runCommand } from "../../harness/index.js";

const tables = `
[types.character]
fields.score = { type = "integer" }
indexes.by_score = { fields = ["score"] }
[world_fields]
citizen_count = { type = "integer" }`;
const script = `
nimbara.on_create("character", function() nimbara.set_world_field("citizen_count", nimbara.get_world_field("citizen_count") + 1) end)
nimbara.define_action("describe_citizens", function()
  local accounts = {}
  for index, entry in ipairs(nimbara.query_index("character", "by_score")) do accounts[index] = entry.account end
  return nimbara.get_world_field("citizen_count") .. ": " .. table.concat(accounts, ", ")
end)`;

const cluster = await Cluster.start({ tables, script });
const realAnswer = await callAction(await cluster.connectClient("ada"), "describe_citizens");
cluster.writeFiles({ "tests/citizens_test.lua": `
test.define("the answer equals that of a real city", function()
  local ada = test.log_in("ada")
  ${IS_CONTROL ? "" : "test.assert_equal(ada.balance, 500)"}
  test.assert_equal(test.call_action(ada, "describe_citizens"), "${realAnswer}")
end)` });
const { stdout } = await runCommand("test", cluster.directory);
expectEqual("the failed assertions", stdout.match(/expected .*/g), null);
expectEqual("whether the test has passed", stdout.includes("1 passed"), true);
