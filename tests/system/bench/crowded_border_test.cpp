// Handoffs that miss a step cost the viewers of a crowd no required update.
#include "tests/system/bench/bot_fixture.h"

namespace nimbara::bench {
namespace {

using CrowdedBorderTest = BotTest;

// The crowd has several partitions, so most trades need a handoff.
TEST_F(CrowdedBorderTest, SlowCommitsCostNoViewUpdate) {
  Scenario scenario = parse_scenario(R"(format_version = 1
name = "test"
seed = 3
run = { duration_s = 20, drain_s = 2, light_bots = true }
deployment = { simulation_node_count = 2, log_replica_count = 1, gateway_count = 1 }
city = { width_m = 1000, height_m = 600 }
view = { near_object_count = 4 }
objects = { player_character = 60, npc_pedestrian = 300, item = 600 }
zones = [{ name = "square", center_m = [500, 300], radius_m = 20 }]
placements = [{ kind = "npc_pedestrian", zone = "square", count = 20 }]
cohorts = [{ name = "players", player_count = 60, spawn_zone = "square" }]
movement_phases = [{ cohorts = ["players"], window_s = [0, 20], pattern = "travel", zone = "square", speed_mps = [5, 7] }]
actions = [{ cohorts = ["players"], window_s = [0, 20], rate_per_player_hz = 1, mix = { trade = 1, give = 1, grapple = 0.3 } }]
pass = { promises = "all" }
)");
  replica_options_.service.coordinator.split_player_count = 20;
  replica_options_.service.coordinator.merge_player_count = 10;
  sampled_indexes_ = {0, 1, 2, 3, 4, 5, 6, 7};
  start_scenario(std::move(scenario));
  replica_host_->background_delay = {10ms, 20ms};
  replica_host_->network_delay = {1ms, 2ms};
  const Report report = finish_and_check();
  EXPECT_THAT(list_violations(report), testing::IsEmpty());
  EXPECT_GT(report.metrics.at("handoffs_per_player_per_s"), 0.1);
  EXPECT_GT(report.metrics.at("view_completeness"), 0.9995);
}

}  // namespace
}  // namespace nimbara::bench
