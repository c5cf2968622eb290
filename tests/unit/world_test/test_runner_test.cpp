#include "world_test/test_runner.h"

#include <gmock/gmock.h>

#include <sstream>

#include "level/demo_level.h"
#include "tests/support/temporary_directory.h"
#include "world/level_builder.h"

namespace nimbara::world_test {
namespace {

using testing::HasSubstr;

class TestRunnerTest : public testing::Test {
 protected:
  // Runs `source` as tests/a.lua of the starter world, and returns the output.
  std::string run_file(const std::string& source, const std::string& script = "") {
    world::SourceFiles files = world::get_starter_files();
    files["scripts/extra.lua"] = script;
    files["world/extra.toml"] = "types.character.fields.notes = {type = 'table'}";
    std::ostringstream output;
    failure_count_ =
        run_tests({world::parse_world(files), {}, {{"tests/a.lua", source}}}, options_, output);
    return output.str();
  }
  // `body` starts on line 2.
  std::string run_body(const std::string& body, const std::string& script = "") {
    return run_file(
        "test.define('case', function() local ada = test.log_in('ada')\n" + body + "\nend)",
        script);
  }

  TestOptions options_;
  int failure_count_ = 0;
};

TEST_F(TestRunnerTest, StarterWorldPasses) {
  EXPECT_THAT(run_file(world::get_starter_files().at("tests/coffee_test.lua")),
              HasSubstr("2 passed and 0 failed"));
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(TestRunnerTest, FailureNamesFileLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"test.assert_equal({ada.balance}, {1, x = 'y'})", "expected {1, x = \"y\"}, got {500}"},
      {"test.assert_equal({}, {1})", "expected {1}, got {}"},
      {"assert(not ada.is_online)", "assertion failed"},
      {"test.call_action(ada, 'buy_coffee')",
       "action 'buy_coffee' ended with refused: \"that is not"},
      {"test.call_action(ada, {action = 'buy', itme = ada})",
       "the action has no field 'itme'; valid fields: item, quantity"},
      {"test.call_action(ada, {action = 'buy', item = 'x'})", "the action's field 'item'"},
      {"test.log_out(ada) test.try_action(ada, 'x')", "the session of 'ada' has ended: logged_out"},
      {"test.get_placement('absent')", "the world has no placement 'absent'"},
      {"test.advance_clock(-1)", "seconds must be a number from 0"},
      {"test.wait_until(function() end, 1)", "the condition is still false after 1 s"},
      {"nimbara.burn_money(ada, 501)", "the call was refused: insufficient_funds"},
      {"nimbara.absent()", "nimbara has no function 'absent'"},
      {"ada.fields.job = 1", "field 'job' needs a string"},
      {"local = 1", "<name> expected"}};
  for (const auto& [body, cause] : cases) {
    EXPECT_THAT(run_body(body), HasSubstr(" tests/a.lua:2: " + cause));
    EXPECT_EQ(failure_count_, 1) << body;
  }
}

TEST_F(TestRunnerTest, HandlerErrorFailsTheTestUnlessItIsTaken) {
  const std::string script =
      "nimbara.on_timer('ring', function() print('ringing') error('broken') end)";
  const std::string body = "nimbara.set_timer(ada, 'ring', 0)";
  EXPECT_THAT(run_body(body, script),
              testing::AllOf(HasSubstr("handler error: "), HasSubstr("scripts/extra.lua:1: broken"),
                             HasSubstr("printed: scripts/extra.lua:1: ringing")));
  EXPECT_EQ(failure_count_, 1);
  EXPECT_THAT(run_body(body + " assert(test.take_script_errors()[1]:find('broken'))", script),
              HasSubstr("1 passed and 0 failed"));
}

TEST_F(TestRunnerTest, ClocksFireTheirTimers) {
  EXPECT_THAT(run_body(R"(
    nimbara.set_timer(ada, "pay", 5, {arguments = 1})
    nimbara.set_timer(ada, "pay", 7 * 86400, {arguments = 10, key = "weekly", clock = "wall"})
    test.advance_clock(4)
    test.assert_equal(ada.balance, 500)
    test.advance_clock(1)
    test.assert_equal(ada.balance, 501)
    test.shift_wall_clock(7 * 86400)
    test.assert_equal(ada.balance, 511))",
                       "nimbara.on_timer('pay', function(player, amount) "
                       "nimbara.mint_money(player, amount) end)"),
              HasSubstr("1 passed and 0 failed"));
}

TEST_F(TestRunnerTest, ChangedCopyOfAFieldMustBeAssigned) {
  const std::string body = "local notes = ada.fields.notes table.insert(notes, 3) ";
  EXPECT_THAT(run_body(body), HasSubstr("changed its copy of field 'notes'"));
  EXPECT_THAT(run_body(body + "ada.fields.notes = notes test.assert_equal(ada.fields.notes, {3})"),
              HasSubstr("1 passed and 0 failed"));
}

TEST_F(TestRunnerTest, TestsShareNoStateAndAFilterSelectsThem) {
  const std::string source = R"(
    local run_count = 0
    for _, name in ipairs({"first", "second"}) do
      test.define(name, function()
        run_count = run_count + 1
        test.assert_equal(run_count, 1)
        nimbara.burn_money(test.log_in("ada"), 500)
      end)
    end)";
  EXPECT_THAT(run_file(source), HasSubstr("2 passed and 0 failed"));
  options_.filter = "second";
  EXPECT_THAT(run_file(source), testing::StartsWith("ok    tests/a.lua: second\n1 passed"));
  options_.filter = "third";
  EXPECT_THROW(run_file(source), std::runtime_error);
}

TEST_F(TestRunnerTest, CityHasTheLevel) {
  const TemporaryDirectory directory;
  world::write_source_files(directory.get_path(),
                            {{"level.glb", level::generate_demo_level(1)},
                             {"world.toml",
                              "bounds_m = [0, 0, 256, 256]\nlevel = 'level.glb'\n"
                              "spawn_points = [{position_m = [5, 5]}]"}});
  TestSuite suite{world::parse_world(world::read_source_files(directory.get_path()))};
  suite.chunks = world::LevelBuilder(directory.get_path(), 1).add_assets(suite.world);
  suite.test_files["tests/a.lua"] =
      "test.define('path', function() assert(nimbara.find_path({x=5, y=5}, {x=250, y=5})) end)";
  std::ostringstream output;
  EXPECT_EQ(run_tests(suite, {}, output), 0) << output.str();
}

TEST_F(TestRunnerTest, SeedDeterminesTheRandomNumbers) {
  const auto draw_number = [&](std::uint64_t seed) {
    options_.seed = seed;
    const std::string output =
        run_body("error(test.call_action(ada, 'draw'))",
                 "nimbara.define_action('draw', function() return math.random(1 << 60) end)");
    return output.substr(0, output.find(" passed"));
  };
  EXPECT_EQ(draw_number(1), draw_number(1));
  EXPECT_NE(draw_number(1), draw_number(2));
}

}  // namespace
}  // namespace nimbara::world_test
