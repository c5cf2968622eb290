#include <sys/wait.h>

#include "net/files.h"
#include "operations/launcher/process_spawner.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"
#include "tests/system/bench/test_scenario.h"
#include "tools/harness/support.h"

namespace nimbara::bench {
namespace {

TEST(ParserTest, ReadsFestival) {
  const Scenario scenario = load_scenario(SCENARIO_DIRECTORY "/festival.toml");
  EXPECT_EQ(scenario.objects.at(proto::KIND_NPC_PEDESTRIAN), 46'000);
  EXPECT_EQ(scenario.movement_phases.at(4).pattern, MovementPattern::travel_repeatedly);
  EXPECT_EQ(scenario.actions.at(0).mix.at(ActionKind::trade), 0.25);
  const FaultTarget target = scenario.faults.at(1).target.value_or(FaultTarget{});
  EXPECT_EQ(target.selector, TargetSelector::owner_of_zone);
  EXPECT_EQ(target.name, "plaza");
  EXPECT_EQ(scenario.pass.validity.at(2).level, CriterionLevel::validity);
  EXPECT_EQ(scenario.pass.criteria.at(2).scope, Scope::steady);
  EXPECT_EQ(scenario.pass.criteria.at(2).max, 100);
}

TEST(ParserTest, SupportsEveryBundledScenario) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SCENARIO_DIRECTORY)) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_NO_THROW(check_support(load_scenario(entry.path()))) << entry.path();
    ++file_count;
  }
  EXPECT_GE(file_count, 14);
}

// A bot acknowledges a frame after decoding it, so a backlog lowers the gateways' load.
TEST(ParserTest, BundledScenarioThatLimitsGeneratorLagAlsoLimitsDecodeLag) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SCENARIO_DIRECTORY)) {
    if (entry.path().extension() != ".toml") continue;
    const std::vector<Criterion> validity = load_scenario(entry.path()).pass.validity;
    EXPECT_EQ(std::ranges::count(validity, "generator_lag_p99_ms", &Criterion::metric),
              std::ranges::count(validity, "generator_decode_lag_p99_ms", &Criterion::metric))
        << entry.path();
  }
}

TEST(ParserTest, SupportsEveryGeneratedStallScenario) {
  const TemporaryDirectory directory;
  const std::filesystem::path output_directory = directory.get_path() / "scenarios";
  const std::filesystem::path script = SCENARIO_DIRECTORY "/stalls/measure.js";
  const std::filesystem::path log_file = directory.get_path() / "log";
  ProcessSpawner spawner;
  int status = -1;
  ::waitpid(spawner.spawn_process(
                {.arguments = {script, "--write-only", "--output-directory", output_directory},
                 .log_file = log_file}),
            &status, 0);
  ASSERT_EQ(status, 0) << net::read_file(log_file);
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(output_directory)) {
    EXPECT_EQ(load_scenario(entry.path()).faults.at(0).durations_s.size(), 20U) << entry.path();
    ++file_count;
  }
  EXPECT_EQ(file_count, 14);
}

TEST(ParserTest, AcceptsByteOrderMarkAndCarriageReturns) {
  std::string text = "\xEF\xBB\xBF";
  for (const char character : std::string(base_scenario_text)) {
    text += character == '\n' ? "\r\n" : std::string(1, character);
  }
  EXPECT_EQ(parse_scenario(text).zones.size(), 2U);
}

TEST(ParserTest, NamesLineAndKeyOfEachDefect) {
  const std::pair<const char*, const char*> cases[] = {
      {"colour = 1", "line 14: colour: unknown key"},
      {"view = {", "line 14: "},
      {"\n[view]\nnear_radius = 3", "line 16: view.near_radius: unknown key"},
      {"view = { near_object_count = 1.5 }",
       "line 14: view.near_object_count: expected an integer"},
      {"view = { near_radius_m = nan }", "view.near_radius_m: nan is outside the range"},
      {"inventory = { price_range = [9, 1] }", "price_range: minimum 9 exceeds maximum 1"},
      {"inventory = { shop_fraction = 0.5 }", "inventory: the three fractions add up to 0.500"},
      {R"(placements = [{ kind = "door", zone = "beach", count = 1 }])",
       "line 14: placements[0].zone: \"beach\" is not a name in zones"},
      {R"(placements = [{ kind = "door", zone = "park", count = 7 }])",
       "placements[0].count: this and earlier entries need 7 objects, but objects.door is 6"},
      {R"(placements = [{ kind = "shop", zone = "park", count = 2, item_count = 151 }])",
       "need 302 objects, but objects.item is 300"},
      {R"(placements = [{ kind = "tree", zone = "park", count = 1 }])",
       "unknown value \"tree\"; expected one of: player_character, "},
      {R"(actions = [{ cohorts = ["players"], window_s = [0, 1], rate_per_player_hz = 1, mix = { fly = 1 } }])",
       "actions[0].mix.fly: unknown key"},
      {R"(movement_phases = [{ cohorts = ["players"], window_s = [0, 1], pattern = "follow_path" }])",
       "movement_phases[0].path: required key is missing"},
      {R"(coupled_groups = [{ name = "g", pattern = "vehicle", cohort = "players", group_count = 5, riders_per_vehicle = 3, window_s = [0, 1] }])",
       "need 15 riders, but cohort \"players\" has 12"},
      {R"(faults = [{ name = "f", at_s = 1, action = "pause", target = "log_leader" }])",
       "faults[0].duration_s: required key is missing"},
      {R"(faults = [{ name = "f", at_s = 1, action = "kill", target = "target_of_fault:f" }])",
       "\"f\" is not a name in earlier faults"},
      {R"(faults = [{ name = "f", at_s = 1, action = "fail_disk_writes", target = "log_leader", error = "FULL" }])",
       "faults[0].error: \"FULL\" is not an errno name"},
      {R"(faults = [{ name = "f", at_s = 1, action = "limit_cpu", target = "log_leader", stop_ms = [30, 80] }])",
       "faults[0].stop_ms: requires action = \"steal_cpu\" without quota_percent"},
      {R"(faults = [{ name = "f", at_s = 31, action = "kill", target = "log_leader" }])",
       "faults[0].at_s: 31 is outside the range 0 to 30"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { make_scenario(entry.first); }, throws_error_containing(entry.second));
  }
}

TEST(ParserTest, RejectsUnknownMetric) {
  std::string text = base_scenario_text;
  const std::string promises = "promises = \"all\"";
  text.insert(text.find(promises) + promises.size(),
              R"(, validity = [{ metric = "fun", min = 1 }])");
  EXPECT_THAT([&] { std::ignore = parse_scenario(text); },
              throws_error_containing("line 10: pass.validity[0].metric: unknown metric \"fun\""));
}

TEST(ParserTest, NamesMissingFile) {
  EXPECT_THAT([] { std::ignore = load_scenario(SCENARIO_DIRECTORY "/absent.toml"); },
              throws_error_containing("absent.toml: No such file"));
}

TEST(ParserTest, NamesShardThatDoesNotExist) {
  EXPECT_THAT(
      [] {
        std::ignore = make_scenario(
            R"(faults = [{ name = "f", at_s = 1, action = "kill", target = "log_leader_of_shard:1" }])");
      },
      throws_error_containing("expected a shard from 0 to 0, not \"1\""));
}

TEST(SupportTest, NamesBurstWithTargetOfWrongKind) {
  const Scenario scenario = make_scenario(R"(
placements = [{ name = "gate", kind = "door", zone = "park", count = 1 }]
bursts = [{ name = "b", at_s = 1, cohorts = ["players"], pattern = "race", action = "buy", player_count = 2, target = "gate" }])");
  EXPECT_THAT(
      [&] { check_support(scenario); },
      throws_error_containing("bursts[0]: action \"buy\" can't have a target of kind door"));
}

TEST(SupportTest, WarnsAboutSpeedAboveWalkingLimit) {
  const Scenario scenario = make_scenario(
      R"(movement_phases = [{ cohorts = ["players"], window_s = [0, 1], pattern = "wander", speed_mps = [5, 12] }])");
  EXPECT_THAT(list_speed_warnings(scenario), testing::ElementsAre(testing::HasSubstr("12 m/s")));
}

}  // namespace
}  // namespace nimbara::bench
