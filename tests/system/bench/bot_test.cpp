#include "tests/system/bench/bot_fixture.h"

namespace nimbara::bench {
namespace {

TEST_F(BotTest, SendsMovesOpenLoopWithOwnFrequency) {
  run_scenario(make_scenario(""));
  std::set<Duration> intervals;
  for (const ClientHistory& history : histories_) {
    const Duration interval = history.moves.at(1).scheduled_time - history.moves[0].scheduled_time;
    EXPECT_NEAR(to_milliseconds(interval), 50, 0.5);
    EXPECT_EQ(history.moves.back().scheduled_time,
              history.moves.front().scheduled_time + interval * (std::ssize(history.moves) - 1));
    EXPECT_NEAR(workload_->to_scenario_time(history.moves.back().scheduled_time), 29.975, 0.026);
    intervals.insert(interval);
  }
  EXPECT_EQ(intervals.size(), histories_.size());
}

TEST_F(BotTest, CompletesEveryActionKindAndOnlyInvalidInputsFailOften) {
  run_scenario(make_scenario(R"(
placements = [
  { kind = "shop", zone = "square", count = 3 }, { kind = "container", zone = "square", count = 3 },
  { kind = "door", zone = "square", count = 1 }, { kind = "player_vehicle", zone = "square", count = 2 }]
actions = [{ cohorts = ["players"], window_s = [0, 30], rate_per_player_hz = 2, invalid_input_percent = 10, mix = { buy = 1, sell = 1, trade = 1, give = 1, take = 1, store = 1, consume = 1, toggle_door = 1, mount = 0.3, grapple = 1, remote_pay = 1, remote_give = 1 } }])"));
  for (int type = proto::Action::kToggleDoor; type <= proto::Action::kRemoteGive; ++type) {
    EXPECT_GT(count_successes(static_cast<proto::Action::TypeCase>(type)), 0) << "type " << type;
  }
  int invalid_count = 0;
  int rejected_count = 0;
  for (const CompletedAction& entry : actions_) {
    if (entry.input.is_intended_invalid) {
      ++invalid_count;
      EXPECT_NE(entry.code, proto::RESULT_OK) << entry.action.ShortDebugString();
    } else if (entry.code != proto::RESULT_OK) {
      ++rejected_count;
    }
  }
  EXPECT_NEAR(invalid_count, 72, 30);
  EXPECT_LT(rejected_count, 15);
}

TEST_F(BotTest, FormsChainRemountsAndAppliesScriptCost) {
  run_scenario(make_scenario(R"(
movement_phases = [{ cohorts = ["players"], window_s = [0, 30], pattern = "travel_repeatedly", zone = "park", speed_mps = [15, 15] }]
coupled_groups = [{ name = "train", pattern = "vehicle_chain", cohort = "players", group_count = 1, vehicle_count = 3, riders_per_vehicle = 2, window_s = [6, 25], remount_rate_per_group_hz = 0.5 }]
script_costs = [{ group = "train", window_s = [10, 12], cpu_us_per_member_tick = 10 }])"));
  EXPECT_EQ(count_successes(proto::Action::kAttachObject), 2);
  EXPECT_EQ(count_successes(proto::Action::kDetachObject), 2);
  EXPECT_EQ(count_successes(proto::Action::kSetScriptCost), 2 * 9);
  EXPECT_GT(count_successes(proto::Action::kDismount), 2);
  EXPECT_EQ(count_successes(proto::Action::kMount), 6 + count_successes(proto::Action::kDismount));
  EXPECT_FALSE(needs_privilege(*workload_, 6));
}

TEST_F(BotTest, ProducesExpectedBurstOutcomes) {
  run_scenario(make_scenario(R"(
placements = [
  { name = "stall", kind = "shop", zone = "park", count = 1, item_count = 9 },
  { name = "taxi", kind = "player_vehicle", zone = "square", count = 1, seat_count = 5 }]
bursts = [
  { name = "a", at_s = 3, cohorts = ["players"], pattern = "race", action = "buy", player_count = 12, target = "stall", contested_object_count = 2, spread_ms = 200, repeat_count = 2, repeat_period_s = 2 },
  { name = "b", at_s = 9, cohorts = ["players"], pattern = "double_spend", action = "give", player_count = 7 },
  { name = "c", at_s = 13, cohorts = ["players"], pattern = "disconnect_after_send", action = "remote_pay", player_count = 4, login_delay_s = [1, 1] },
  { name = "d", at_s = 18, cohorts = ["players"], pattern = "cycle", action = "grapple", player_count = 6, cycle_length = 3 },
  { name = "e", at_s = 26, cohorts = ["players"], pattern = "race", action = "mount", player_count = 9, target = "taxi" }])"));
  EXPECT_THAT(count_burst_inputs(false), testing::ElementsAre(12, 12, 14, 4, 6, 9));
  EXPECT_THAT(count_burst_inputs(true), testing::ElementsAre(2, 2, 7, 4, 6, 5));
  EXPECT_EQ(count_events(ConnectionEventType::logged_in), 12 + 4);
}

TEST_F(BotTest, RacesForPlayersAndSpendsWholeBalanceOnce) {
  run_scenario(make_scenario(R"(
bursts = [
  { name = "a", at_s = 3, cohorts = ["players"], pattern = "race", action = "grapple", player_count = 9, contested_object_count = 2 },
  { name = "b", at_s = 12, cohorts = ["players"], pattern = "race", action = "give", player_count = 12 },
  { name = "c", at_s = 18, cohorts = ["players"], pattern = "double_spend", action = "remote_pay", player_count = 6 },
  { name = "d", at_s = 24, cohorts = ["players"], pattern = "cycle", action = "toggle_door", player_count = 4 }])"));
  EXPECT_THAT(count_burst_inputs(false), testing::ElementsAre(9, 11, 12, 4));
  EXPECT_THAT(count_burst_inputs(true), testing::ElementsAre(2, 11, 6, 4));
}

TEST_F(BotTest, TeleportsRestsAndRetargetsNpcs) {
  run_scenario(make_scenario(R"(
placements = [{ name = "band", kind = "npc_pedestrian", zone = "city", count = 4 }]
movement_phases = [
  { cohorts = ["band"], window_s = [0, 9], pattern = "alternate_teleport", zones = ["park", "square"], dwell_s = [5, 5] },
  { cohorts = ["band"], window_s = [9, 12], pattern = "oscillate_at_boundary" },
  { cohorts = ["band"], window_s = [12, 15], pattern = "disperse", speed_mps = [20, 20] },
  { cohorts = ["band"], window_s = [15, 22], pattern = "wander", retarget_period_s = 4 },
  { cohorts = ["band"], window_s = [22, 30], pattern = "wander", idle_fraction = 1 }])"));
  EXPECT_EQ(count_successes(proto::Action::kTeleport), 4 * 3);
  EXPECT_EQ(count_successes(proto::Action::kSetRoute), 4 * 7);
  EXPECT_EQ(actions_.back().action.set_route().speed_mm_per_s(), 0U);
}

TEST_F(BotTest, HoldsInputsDuringOutagesAndBatchIntervals) {
  run_scenario(parse_scenario(std::string(base_scenario_text) + R"(
network_profiles = [{ name = "tunnel", outage_period_s = 10, outage_duration_s = 2 }, { name = "batching", send_batch_interval_ms = 150 }]
cohorts = [
  { name = "a", player_count = 1, spawn_zone = "square", network_profile = "tunnel" },
  { name = "b", player_count = 1, spawn_zone = "square", network_profile = "batching" }]
actions = [{ cohorts = ["a", "b"], window_s = [0, 28], rate_per_player_hz = 5, mix = { remote_pay = 1 } }])"));
  for (const ClientHistory& history : histories_) {
    Duration max_latency{};
    for (const ActionInput& input : history.actions) {
      const auto result =
          std::ranges::find(history.results, input.sequence, &ReceivedResult::sequence);
      ASSERT_NE(result, history.results.end());
      max_latency = std::max(max_latency, result->time - input.send_time);
    }
    EXPECT_GE(max_latency, history.cohort == "a" ? 1500ms : 140ms);
  }
  EXPECT_EQ(count_events(ConnectionEventType::session_ended), 0);
}

TEST_F(BotTest, SendsOperatorActions) {
  run_scenario(make_scenario(R"(
placements = [{ name = "band", kind = "npc_pedestrian", zone = "city", count = 10 }]
movement_phases = [{ cohorts = ["band"], window_s = [1, 30], pattern = "travel", zone = "park" }]
object_churn = [
  { kind = "npc_vehicle", window_s = [0, 20], create_rate_hz = 5, delete_rate_hz = 2 },
  { kind = "item", window_s = [0, 20], create_rate_hz = 5, delete_rate_hz = 2 }])"));
  EXPECT_EQ(count_successes(proto::Action::kSetRoute), 10);
  EXPECT_NEAR(count_successes(proto::Action::kCreateObject), 200, 50);
  EXPECT_NEAR(count_successes(proto::Action::kDeleteObject), 40, 20);
  EXPECT_NEAR(count_successes(proto::Action::kConsume), 40, 20);
}

TEST_F(BotTest, RepeatsSessionsOnDelayedNetwork) {
  run_scenario(parse_scenario(std::string(base_scenario_text) + R"(
network_profiles = [{ name = "slow", round_trip_ms = 120, duplicate_input_percent = 20, duplicate_delay_ms = [0, 300] }]
cohorts = [{ name = "players", player_count = 6, spawn_zone = "square", network_profile = "slow", login_window_s = [1, 3], session_pareto = { minimum_s = 3, shape = 4 }, offline_s = [1, 2], concurrent_login_percent = 50 }]
actions = [{ cohorts = ["players"], window_s = [0, 30], rate_per_player_hz = 1, mix = { remote_pay = 1 } }])"));
  EXPECT_GT(count_events(ConnectionEventType::logged_in), 6 * 3);
  EXPECT_EQ(count_events(ConnectionEventType::session_ended), 0);
  EXPECT_GT(count_successes(proto::Action::kRemotePay), 60);
  for (const ClientHistory& history : histories_) {
    EXPECT_EQ(history.impairment.max_uplink_delay, 60ms);
    EXPECT_EQ(history.impairment.max_downlink_delay, 60ms);
    EXPECT_GE(workload_->to_scenario_time(history.connection_events.front().time), 1);
    EXPECT_GE(history.results.at(0).time - history.actions.at(0).send_time, 120ms);
  }
}

}  // namespace
}  // namespace nimbara::bench
