#include <gmock/gmock.h>

#include "tests/unit/placement/model_city.h"

namespace nimbara::placement {
namespace {

using testing::Each;

// The cohorts of scenarios/one_shard_10x.toml, scaled at equal density. Every player travels in
// straight lines, which crosses more borders than wandering.
std::vector<ModelCity::Cohort> make_peak_cohorts(std::size_t scale = 1) {
  const double length_scale = std::sqrt(scale);
  const double center_m = 6'325 * length_scale;
  return {{2'000 * scale, 4'700, 2'500, 70 * length_scale, 5, 7, 2'500},
          {2'000 * scale, center_m, 9'000 * length_scale, 840 * length_scale, 1, 4, 300},
          {5'000 * scale, center_m, center_m, center_m, 1, 4, 250},
          {200 * scale, 4'700, 2'500, 220 * length_scale, 8, 20, 1'500},
          {800 * scale, center_m, center_m, center_m, 8, 20, 250}};
}

std::vector<ModelCity::Cohort> make_resting_cohorts(std::size_t player_count) {
  return {{player_count, 4'000, 4'000, 4'000, 0, 0, 0}};
}

// Returns the switches per 100 players.
double run_minute(ModelCity& city) {
  return 100.0 * static_cast<double>(city.run_for(60s)) /
         static_cast<double>(city.get_player_count());
}

TEST(PlacementTest, TenThousandPlayersSwitchRarelyOnUnequalMachines) {
  ModelCity city(12, make_peak_cohorts());
  for (std::size_t index = 0; index < city.gateways.size(); ++index)
    city.gateways[index].cpu_share_per_session = index % 4 == 1 ? 0.001 : 0.0005;
  city.log_in_players();
  for (int minute = 0; minute < 4; ++minute) {
    const double switch_rate = run_minute(city);
    RecordProperty(std::to_string(minute), std::to_string(switch_rate));
    EXPECT_LE(switch_rate, 10) << "minute " << minute;
  }
  const std::vector<std::size_t> session_counts = city.count_sessions();
  RecordProperty("session_counts", testing::PrintToString(session_counts));
  for (std::size_t index = 0; index < session_counts.size(); ++index)
    EXPECT_LE(city.gateways[index].cpu_share_per_session * session_counts[index], 0.75) << index;
  EXPECT_LE(city.count_mirrored_cells(), city.count_occupied_cells() * 5 / 4);
}

TEST(PlacementTest, TenThousandPlayersOnEqualMachinesSwitchOnlyAtBorders) {
  ModelCity city(12, make_peak_cohorts());
  city.log_in_players();
  for (int minute = 0; minute < 2; ++minute) {
    const double switch_rate = run_minute(city);
    RecordProperty(std::to_string(minute), std::to_string(switch_rate));
    EXPECT_LE(switch_rate, 5) << "minute " << minute;
  }
  RecordProperty("session_counts", testing::PrintToString(city.count_sessions()));
}

TEST(PlacementTest, FiftyThousandPlayersOnSixtyGatewaysSwitchRarely) {
  ModelCity city(60, make_peak_cohorts(/*scale=*/5));
  city.log_in_players();
  const double switch_rate = run_minute(city);
  RecordProperty("switch_rate", std::to_string(switch_rate));
  EXPECT_LE(switch_rate, 10);
  EXPECT_LE(city.get_table().ByteSizeLong(), 8'000U);
}

TEST(PlacementTest, InteriorsAtEqualCoordinatesSpreadByInstance) {
  ModelCity city(6, {{3'000, 100, 100, 10, 1, 2, 5, /*instance_count=*/600}});
  city.log_in_players();
  EXPECT_EQ(city.run_for(10s), 0U);
  EXPECT_THAT(city.count_sessions(), Each(testing::AllOf(testing::Ge(490U), testing::Le(510U))));
  // Only a boundary between two gateways divides an interior.
  EXPECT_LE(city.count_mirrored_cells(), 600U + 5);
}

TEST(PlacementTest, NewLeaderMovesNobody) {
  ModelCity city(8, make_resting_cohorts(4'000));
  city.gateways[2].cpu_share_per_session = 0.002;
  city.log_in_players();
  ASSERT_GT(city.run_for(60s), 100U);
  city.replace_leader();
  EXPECT_EQ(city.run_for(30s), 0U);
}

TEST(PlacementTest, ReportsThatStopAndResumeInTurnMoveNobody) {
  for (const bool is_leader_new : {false, true}) {
    ModelCity city(4, make_resting_cohorts(2'000));
    city.log_in_players();
    std::size_t switch_count = 0;
    for (const bool reaches_leader : {false, true}) {
      if (is_leader_new && reaches_leader) city.replace_leader();
      switch_count += city.run_for(5s);
      for (ModelCity::Gateway& gateway : city.gateways) {
        gateway.reaches_leader = reaches_leader;
        switch_count += city.run_for(500ms);
      }
    }
    EXPECT_EQ(switch_count + city.run_for(20s), 0U) << is_leader_new;
  }
}

TEST(PlacementTest, GatewayThatFailsWithTheLeaderMovesOnlyItsOwnClients) {
  ModelCity city(8, make_resting_cohorts(4'000));
  city.log_in_players();
  city.run_for(5s);
  const std::size_t session_count = city.count_sessions()[3];
  city.gateways[3].is_running = false;
  city.replace_leader();
  EXPECT_EQ(city.run_for(15s), session_count);
}

TEST(PlacementTest, GatewayThatIsSlowUnderItsLoadLosesOnlyAPartOfIt) {
  ModelCity city(12, make_resting_cohorts(10'000));
  for (ModelCity::Gateway& gateway : city.gateways) gateway.delay_per_session = 15us;
  city.gateways[4].delay_per_session = 60us;
  city.log_in_players();
  for (int minute = 0; minute < 3; ++minute) EXPECT_LE(run_minute(city), 3) << "minute " << minute;
  EXPECT_THAT(city.count_sessions()[4], testing::AllOf(testing::Gt(450U), testing::Lt(700U)));
}

TEST(PlacementTest, EvacuatedAreaStaysCompactAndReturnsWithinTheBudget) {
  ModelCity city(12, make_resting_cohorts(10'000));
  city.log_in_players();
  city.run_for(5s);
  const std::size_t session_count = city.count_sessions()[4];
  city.gateways[4].delay = 50ms;
  EXPECT_EQ(city.run_for(1s), session_count);
  EXPECT_LE(city.count_mirrored_cells(), city.count_occupied_cells() * 11 / 10);
  city.gateways[4].delay = 2ms;
  EXPECT_EQ(city.run_for(80s), 0U);
  for (int minute = 0; minute < 3; ++minute) EXPECT_LE(run_minute(city), 5) << "minute " << minute;
  EXPECT_GE(city.count_sessions()[4], session_count * 9 / 10);
  EXPECT_LE(city.count_mirrored_cells(), city.count_occupied_cells() * 11 / 10);
}

TEST(PlacementTest, GatewayWithFarMoreStealThanItsPeersGetsNoLoginsUntilThatEnds) {
  ModelCity city(6, make_resting_cohorts(1'200));
  for (ModelCity::Gateway& gateway : city.gateways) gateway.stolen_share = 0.1F;
  city.gateways[1].stolen_share = 0.25F;
  city.gateways[4].stolen_share = 0.4F;
  city.run_for(10s);
  city.log_in_players();
  EXPECT_EQ(city.count_sessions()[4], 0U);
  city.gateways[4].stolen_share = 0.3F;
  EXPECT_EQ(city.run_for(2min), 0U);
  EXPECT_GT(city.count_sessions()[1], 150U);
  city.gateways[4].stolen_share = 0.1F;
  city.run_for(1min);
  EXPECT_GT(city.count_sessions()[4], 180U);
}

TEST(PlacementTest, GatewayLosesAllClientsOnlyIfItsStealOutlastsItsLoad) {
  for (const bool follows_load : {false, true}) {
    ModelCity city(6, make_resting_cohorts(4'800));
    city.log_in_players();
    city.run_for(5s);
    for (int second = 0; second < 40; ++second) {
      const float load = follows_load ? static_cast<float>(city.count_sessions()[4]) / 800 : 1;
      city.gateways[4].stolen_share = 0.35F * load * load;
      city.run_for(1s);
    }
    const std::size_t session_count = city.count_sessions()[4];
    EXPECT_GE(session_count, follows_load ? 350U : 0U);
    EXPECT_LT(session_count, follows_load ? 700U : 5U);
  }
}

TEST(PlacementTest, NamesOnlyAGatewayThatIsSlowerThanItsPeers) {
  Instant now{1h};
  Controller controller(/*city=*/nullptr, [](ConnectionId, const auto&) {}, now);
  const auto report_delays = [&](const std::vector<std::uint32_t>& delays_ms) {
    for (const Instant end_time = now + 4s; now < end_time; now += 250ms) {
      for (std::size_t index = 0; index < delays_ms.size(); ++index) {
        proto::PlacementReport report;
        report.set_address(std::to_string(index));
        report.set_session_count(1);
        report.set_min_delay_us(1'000 * delays_ms[index]);
        report.set_max_delay_us(report.min_delay_us());
        controller.handle_report(ConnectionId{index + 1}, report, now);
      }
      std::ignore = controller.poll(now);
    }
    proto::Status status;
    controller.describe_slow_machines(status);
    std::vector<std::string> lines;
    for (const proto::SlowMachine& machine : status.slow_machines())
      lines.push_back(machine.name() + ": " + machine.action());
    return lines;
  };
  EXPECT_THAT(report_delays({60, 70}), testing::IsEmpty());
  EXPECT_THAT(report_delays({2, 70}), testing::ElementsAre("1: clients switched"));
  EXPECT_THAT(report_delays({2, 3}), testing::IsEmpty());
}

TEST(PlacementTest, RandomFaultsEndInABalancedCityWithABoundedTable) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::size_t gateway_count = 4 + random() % 8;
    ModelCity city(gateway_count, make_resting_cohorts(200 * gateway_count), seed);
    city.log_in_players();
    for (int count = 0; count < 12; ++count) {
      ModelCity::Gateway& gateway = city.gateways[random() % gateway_count];
      random() % 2 == 0 ? void(gateway.is_running = false) : void(gateway.delay = 80ms);
      city.run_for(1s * (1 + random() % 25));
      gateway.is_running = true;
      gateway.delay = 2ms;
      if (random() % 3 == 0) city.replace_leader();
      city.run_for(1s * (3 + random() % 10));
    }
    city.run_for(12min);
    EXPECT_EQ(city.run_for(30s), 0U);
    EXPECT_THAT(city.count_sessions(), Each(testing::AllOf(testing::Ge(140U), testing::Le(260U))));
    EXPECT_LE(city.get_table().ranges_size(), 13 * gateway_count);
    for (const proto::PlacementTable::Range& range : city.get_table().ranges())
      EXPECT_NE(range.owner(), range.standby());
  }
}

}  // namespace
}  // namespace nimbara::placement
