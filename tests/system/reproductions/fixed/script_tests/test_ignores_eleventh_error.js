// `nimbara test` passes a test with a handler error that take_script_errors has not returned, if ten errors preceded
// it within a second. In --control only five precede it.
import { IS_CONTROL, expectEqual, makeWorldFile, runCommand } from "../../harness/index.js";
import { Cluster } from "../../harness/cluster.js";

const world = new Cluster(); // Only its directory is used.
world.writeFiles({
  "world.toml": makeWorldFile('[types.note]\nkind = "record"'),
  "scripts/main.lua": `
nimbara.on_timer("expire", function() error("an expected error") end)
nimbara.define_action("create_notes", function(_, count)
  for _ = 1, count do nimbara.set_timer(nimbara.create_object("note"), "expire", 0) end
end)
nimbara.on_logout(function() error("an unexpected error") end)`,
  "tests/main_test.lua": `
test.define("the error of on_logout fails the test", function()
  local ada = test.log_in("ada")
  test.call_action(ada, "create_notes", ${IS_CONTROL ? 5 : 10})
  test.assert_equal(#test.take_script_errors(), ${IS_CONTROL ? 5 : 10})
  test.log_out(ada)
end)`,
});
const { exitCode, stdout } = await runCommand("test", world.directory);
expectEqual("the exit code, and whether the report names the error", [exitCode, stdout.includes("an unexpected error")], [1, true]);
