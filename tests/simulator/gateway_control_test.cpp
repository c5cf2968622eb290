// The moves of clients between gateways settle; see journal/gateway-control-loops.md.
#include "operations/launcher/world_division.h"
#include "protocol/codec/districts.h"
#include "tests/simulator/peak_city.h"
#include "tests/support/slow_faults.h"

namespace nimbara {
namespace {

constexpr double mean_network_load = 0.8;

// Each machine has its own mean steal of up to 50%, and a new actual one about every 2 s. Its
// network is a queue that the same CPUs serve, so each further client delays all others.
class RandomSteal {
 public:
  explicit RandomSteal(PeakCity& city) : city_(city) {
    while (mean_steals_.size() < city.gateways.size())
      mean_steals_.push_back(0.5 * std::pow(draw_fraction(), 2));
  }

  void update_machines() {
    for (std::size_t index = 0; index < city_.gateways.size(); ++index) {
      SimulatedHost& gateway = *city_.gateways[index];
      if (draw_fraction() < 0.1) {
        const double steal = std::min(0.6, 2 * mean_steals_[index] * draw_fraction());
        gateway.cpu_share = 1 - steal;
        for (SimulatedHost* thread : city_.list_threads(gateway)) thread->cpu_share = 1 - steal;
      }
      const double load =
          mean_network_load / gateway.cpu_share *
          static_cast<double>(city_.count_sessions(gateway) * city_.gateways.size()) /
          static_cast<double>(city_.players.size());
      const Duration delay = from_seconds(load < 0.95 ? 0.003 / (1 - load) : 0.2 * load - 0.13);
      gateway.network_delay = {delay / 2, delay * 3 / 2};
    }
  }

 private:
  double draw_fraction() { return std::uniform_real_distribution<double>()(random_); }

  PeakCity& city_;
  std::mt19937_64 random_{1};  // The steal must not depend on what the city does.
  std::vector<double> mean_steals_;
};

// The parameter is the percentage of a CPU that the gateways' threads use.
using GatewayStealTest = testing::TestWithParam<int>;

TEST_P(GatewayStealTest, TwentyGatewaysAtEightyPercentLoadDoNotOscillate) {
  PeakCity city({});
  city.calibrate_gateways(GetParam() / 100.0);
  RandomSteal steal(city);

  const PeakCity::Report report = city.run_load(30s, [&] { steal.update_machines(); });

  RecordProperty("switch_counts", testing::PrintToString(report.switch_counts));
  RecordProperty("p99_latency_ms", static_cast<int>(report.p99_latency / 1ms));
  EXPECT_LE(report.switch_count, city.players.size() * 2 / 5);
  EXPECT_GT(report.switch_count, 0U) << "no client has left an overloaded gateway";
  EXPECT_LE(report.max_latency, 5s);
}

INSTANTIATE_TEST_SUITE_P(CpuPercent, GatewayStealTest, testing::Values(50, 80));

TEST(GatewayControlTest, GatewaysWithoutAnAdvertisedAddressDoNotOscillate) {
  PeakCity city({.gateway_count = 10,
                 .thread_count = 1,
                 .sessions_per_thread = 32,
                 .are_gateways_advertised = false});
  city.calibrate_gateways(0.5);
  RandomSteal steal(city);

  const PeakCity::Report report = city.run_load(30s, [&] { steal.update_machines(); });

  RecordProperty("switch_counts", testing::PrintToString(report.switch_counts));
  EXPECT_LE(report.switch_count, city.players.size() * 2 / 5);
  EXPECT_LE(report.max_latency, 5s);
}

// Two other gateways are slow, so the departures are paced, and some clients have a slow standby.
TEST(GatewayControlTest, FaultyGatewayAmongSlowOnesLosesAllOfItsClients) {
  for (const SlowFault& fault : {SlowFault{.name = "steal", .cpu_share = 0.1},
                                 SlowFault{.name = "loss", .loss_fraction = 0.2}}) {
    PeakCity city({.gateway_count = 8, .thread_count = 1, .sessions_per_thread = 46});
    city.calibrate_gateways(0.3);
    for (const std::size_t index : {1, 5}) city.gateways[index]->network_delay = {55ms, 65ms};
    city.run_load(4s);
    fault.apply_to(*city.gateways[3]);
    for (int count = 0; count < 18 && city.count_sessions(*city.gateways[3]) > 0; ++count)
      city.run_load(1s);
    EXPECT_EQ(city.count_sessions(*city.gateways[3]), 0U) << fault;
  }
}

TEST(GatewayControlTest, ClientLeavesACutOffGatewayForAStandbyFarFromTheLeader) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId character = builder.add_character(make_pose(50, 50), 0);
  ScriptedCity city(/*seed=*/1, builder.get_world(), {character});
  const Client& client = city.players[0].get_process().get_client();
  city.wait_until("a standby", [&] { return !client.get_standby_address().empty(); });
  const bool is_first_active =
      client.get_active_address() == "ws://" + city.gateways[0]->get_address();
  city.gateways[is_first_active ? 1 : 0]->site = 1;
  city.players[0].host->site = 2;
  city.cluster.get_network().set_round_trip(0, 1, 280ms);
  city.cluster.run_for(3s);

  for (const SimulatedCity::Replica& replica : city.replicas)
    city.cluster.get_network().block(*city.gateways[is_first_active ? 0 : 1], *replica.host);
  const std::uint64_t sequence = city.send_action(city.players[0], make_action({}, "dismount {}"));
  city.wait_until(
      "the result", [&] { return city.players[0].get_process().find_result(sequence).has_value(); },
      5s);
}

TEST(GatewayControlTest, ClientLeavesTwoCutOffGatewaysForAThirdFarFromTheLeader) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId character = builder.add_character(make_pose(50, 50), 0);
  ScriptedCity city(/*seed=*/1, builder.get_world(), {character}, CityOptions{.gateway_count = 3});
  const Client& client = city.players[0].get_process().get_client();
  city.wait_until("a standby", [&] { return !client.get_standby_address().empty(); });
  for (SimulatedHost* gateway : city.gateways) {
    const std::string address = "ws://" + gateway->get_address();
    if (address != client.get_active_address() && address != client.get_standby_address())
      gateway->site = 1;
  }
  city.players[0].host->site = 2;
  city.cluster.get_network().set_round_trip(0, 1, 280ms);
  city.cluster.run_for(3s);

  for (SimulatedHost* gateway : city.gateways) {
    if (gateway->site == 1) continue;
    for (const SimulatedCity::Replica& replica : city.replicas)
      city.cluster.get_network().block(*gateway, *replica.host);
  }
  const std::uint64_t sequence = city.send_action(city.players[0], make_action({}, "dismount {}"));
  city.wait_until(
      "the result", [&] { return city.players[0].get_process().find_result(sequence).has_value(); },
      8s);
}

// Some clients lose both connections, and dial further gateways that have failed.
TEST(GatewayControlTest, FailureOfAdjacentGatewaysDelaysNoMoveByFiveSeconds) {
  for (const std::size_t failed_count : {3, 5}) {
    PeakCity city({.gateway_count = 8, .thread_count = 1, .sessions_per_thread = 24});
    for (std::size_t index = 1; index <= failed_count; ++index)
      index % 2 == 0 ? city.gateways[index]->pause() : city.gateways[index]->cut_power();
    EXPECT_LE(to_seconds(city.run_load(12s).max_latency), 5) << failed_count;
  }
}

// The faults follow each other within the minute in which a contention would still pace the moves.
TEST(GatewayControlTest, GatewayThatAloneIsSlowLosesItsClientsWithinThreeSeconds) {
  PeakCity city({.gateway_count = 8});
  city.calibrate_gateways(0.3);
  SimulatedHost* gateway = nullptr;
  for (const SlowFault& fault : {slow_faults.front(), slow_faults.back()}) {
    gateway = city.gateways[gateway == nullptr ? 1 : 5];
    ASSERT_GT(city.count_sessions(*gateway), 0U);
    fault.apply_to(*gateway);
    for (SimulatedHost* thread : city.list_threads(*gateway)) thread->cpu_share = fault.cpu_share;
    city.run_load(3s);
    EXPECT_EQ(city.count_sessions(*gateway), 0U) << fault;
    city.run_load(7s);
  }
}

// The parameters are the fault, and whether the gateways are advertised.
using EvacuationTest = testing::TestWithParam<std::tuple<SlowFault, bool>>;

TEST_P(EvacuationTest, SlowGatewayLosesItsClientsWithinTwoSeconds) {
  const auto& [fault, is_advertised] = GetParam();
  PeakCity city({.gateway_count = 4, .are_gateways_advertised = is_advertised});
  city.calibrate_gateways(0.3);
  SimulatedHost& gateway = *city.gateways[1];
  const std::size_t session_count = city.count_sessions(gateway);
  ASSERT_GT(session_count, 0U);
  fault.apply_to(gateway);
  // A thread with a full share would wait whenever the main thread does.
  for (SimulatedHost* thread : city.list_threads(gateway))
    thread->cpu_share = fault.name == std::string_view("main_thread") ? 0.9999 : fault.cpu_share;
  EXPECT_EQ(city.run_load(2s).switch_count, session_count);
  EXPECT_EQ(city.count_sessions(gateway), 0U);
}

INSTANTIATE_TEST_SUITE_P(Faults, EvacuationTest,
                         testing::Combine(testing::Values(slow_faults.front(), slow_faults.back(),
                                                          SlowFault{.name = "main_thread",
                                                                    .cpu_share = 0.25}),
                                          testing::Bool()));

TEST(GatewayControlTest, SlowGatewayLosesItsClientsWithinTwoSecondsWhileShardZeroIsDown) {
  for (const bool is_advertised : {false, true}) {
    WorldBuilder builder(/*side_m=*/4'000);
    std::vector<ObjectId> characters(12);
    for (int index = 0; index < 12; ++index)
      characters[index] = builder.add_character(make_pose(3'500 + index, 3'500), 0);
    proto::CreateWorld world = builder.get_world();
    define_districts(*world.mutable_definition(), /*shard_count=*/2);
    assign_first_shards(world);
    ScriptedCity city(
        /*seed=*/1, world, characters,
        CityOptions{.node_count = 2, .gateway_count = 3, .are_gateways_advertised = is_advertised});
    city.cluster.run_for(12s);
    for (const SimulatedCity::Replica& replica : city.replicas) {
      if (replica.shard == directory_shard) replica.host->kill();
    }
    city.cluster.run_for(5s);
    const auto get_address = [](const SimulatedCity::Player& player) {
      return player.get_process().get_client().get_active_address();
    };
    const std::string address = get_address(city.players.front());
    for (SimulatedHost* gateway : city.gateways) {
      if ("ws://" + gateway->get_address() == address) slow_faults.front().apply_to(*gateway);
    }
    city.cluster.run_for(2s);
    EXPECT_EQ(std::ranges::count(city.players, address, get_address), 0) << is_advertised;
  }
}

TEST(GatewayControlTest, RestartOfAGatewayMovesOnlyItsOwnClients) {
  PeakCity city({.gateway_count = 8, .thread_count = 1, .sessions_per_thread = 48});
  SimulatedHost& gateway = *city.gateways[4];
  const std::size_t session_count = city.count_sessions(gateway);

  gateway.kill();
  EXPECT_THAT(city.run_load(9s).switch_counts,
              testing::ElementsAre(testing::Pair("closed", session_count)));
  gateway.restart();
  // A character within 192 m of its standby's area stays there.
  EXPECT_THAT(city.run_load(16s).switch_counts,
              testing::ElementsAre(testing::Pair("recovery", testing::Gt(session_count * 9 / 10))));
}

TEST(GatewayControlTest, AreaOfALostGatewayIsDividedAfterTwentySeconds) {
  PeakCity city({.gateway_count = 4, .thread_count = 1, .sessions_per_thread = 60});
  city.gateways[2]->kill();

  std::size_t max_session_count = 0;
  city.run_load(32s, [&] {
    for (const SimulatedHost* gateway : city.gateways)
      max_session_count = std::max(max_session_count, city.count_sessions(*gateway));
  });

  EXPECT_LT(max_session_count, 100U);
  for (const std::size_t index : {0, 1, 3})
    EXPECT_NEAR(city.count_sessions(*city.gateways[index]), 80, 8);
}

TEST(GatewayControlTest, DelayOfMostGatewaysMovesNoClientToTheOthers) {
  PeakCity city({.gateway_count = 8});
  for (std::size_t index = 0; index < 6; ++index) city.gateways[index]->network_delay = {8ms, 10ms};
  city.run_load(3s);
  for (std::size_t index = 0; index < 6; ++index)
    city.gateways[index]->network_delay = {35ms, 40ms};
  EXPECT_THAT(city.run_load(8s).switch_counts, testing::IsEmpty());
}

}  // namespace
}  // namespace nimbara
