// In a test, a default page of query_index ends as a script error in nimbara_test_bridge.lua once its entries exceed
// 8 KiB, although a handler reads the same page. In --control the texts are short.
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, runCommand } from "../../harness/index.js";

const world = new Cluster(); // Only its directory is used.
world.writeFiles({
  "world.toml": makeWorldFile('[types.note]\nkind = "record"\nfields.number = { type = "integer" }\nfields.text = { type = "text" }\nindexes.by_number = { fields = ["number"] }'),
  "scripts/main.lua": `
nimbara.define_action("create_notes", function()
  for number = 1, 20 do nimbara.create_object("note", {fields = {number = number, text = ("x"):rep(${IS_CONTROL ? 10 : 400})}}) end
end)
nimbara.define_action("count_notes", function() return #nimbara.query_index("note", "by_number") end)`,
  "tests/main_test.lua": `
test.define("a test reads a page as a handler does", function()
  local ada = test.log_in("ada")
  test.call_action(ada, "create_notes")
  test.assert_equal(test.call_action(ada, "count_notes"), 20)
  test.assert_equal(#nimbara.query_index("note", "by_number"), 20)
end)`,
});
const { exitCode, stdout } = await runCommand("test", world.directory);
expectEqual("the exit code and the handler errors", [exitCode, stdout.match(/handler error: .*/g)], [0, null]);
