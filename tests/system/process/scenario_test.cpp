// Promises whose whole coverage condition fits a small `nimbara bench` scenario: P7 and P8.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "net/files.h"
#include "tests/support/report_checks.h"
#include "tests/system/process/command_runner.h"

namespace nimbara {
namespace {

constexpr std::string_view common_scenario_text = R"(
format_version = 1
name = "process_test"
seed = 1
deployment = { simulation_node_count = 3, log_replica_count = 3, gateway_count = 2 }
city = { width_m = 300, height_m = 300 }
objects = { player_character = 10, npc_pedestrian = 40, npc_vehicle = 30, item = 40 }
inventory = { player_fraction = 1.0 }
cohorts = [{ name = "walkers", player_count = 10, spawn_zone = "city" }]
pass = { promises = "all" }
)";

// The exit code is ignored, because the verdict also has promises about speed.
void expect_held_promise(const std::string& promise, int duration_s, const std::string& faults) {
  const TemporaryDirectory directory;
  const auto scenario_file = directory.get_path() / "scenario.toml";
  net::write_new_file(scenario_file,
                      fmt::format(R"({0}
run = {{ setup_timeout_s = 90, duration_s = {1}, drain_s = 5 }}
faults = [{2}]
[[movement_phases]]
cohorts = ["walkers"]
window_s = [0, {1}]
pattern = "travel_repeatedly"
zone = "city"
speed_mps = [6, 8]
[[actions]]
cohorts = ["walkers"]
window_s = [0, {1}]
rate_per_player_hz = 3
mix = {{ remote_pay = 1, remote_give = 1 }}
)",
                                  common_scenario_text, duration_s, faults),
                      0600);

  const CommandResult result = CommandRunner().run_nimbara(
      {"bench", scenario_file, "--output-directory", directory.get_path()});

  SCOPED_TRACE(result.output);
  const auto report = nlohmann::json::parse(net::read_file(directory.get_path() / "report.json"),
                                            nullptr, /*allow_exceptions=*/false);
  ASSERT_TRUE(report.is_object());
  EXPECT_EQ(report.at("promises").at(promise), "held");
  EXPECT_EQ(report.at("metrics").at("server_crash_count"), 0);
  expect_no_safety_violation(report);
}

TEST(PromiseTest, P7TicksRiseAcrossHandoffsAStaleOwnerAndAGatewaySwitch) {
  expect_held_promise("P7", 12, R"(
{ name = "pause", at_s = 0.5, action = "pause", target = "owner_of_cohort:walkers", duration_s = 10.2 },
{ name = "gateway", at_s = 4, action = "kill", target = "gateway_with_most_sessions", restart_after_s = 1 },
)");
}

TEST(PromiseTest, P8InputWaitsAtMostFiveSecondsDuringEachFailover) {
  expect_held_promise("P8", 7, R"(
{ name = "node", at_s = 1, action = "kill", target = "owner_of_cohort:walkers" },
{ name = "leader", at_s = 3, action = "kill", target = "log_leader", restart_after_s = 1 },
{ name = "gateway", at_s = 6, action = "kill", target = "gateway_with_most_sessions" },
)");
}

}  // namespace
}  // namespace nimbara
