// Loads and short faults that must not make the clock rate fall or oscillate.
#include "operations/launcher/world_division.h"
#include "tests/simulator/open_loop_load.h"

namespace nimbara {
namespace {

constexpr Duration action_interval = 107ms;

using ClockRateTest = testing::TestWithParam<std::uint64_t>;

std::vector<ObjectId> add_spread_characters(WorldBuilder& builder) {
  std::vector<ObjectId> characters(12);
  for (int index = 0; index < std::ssize(characters); ++index)
    characters[index] = builder.add_character(make_pose(40 * index + 20, index * 130 % 500), 0);
  return characters;
}

// The leader can't tell the longer silence from a failure, so it may replace those two nodes.
TEST_P(ClockRateTest, ShortSilenceOfTwoNodesCostsOnlyItsOwnDuration) {
  WorldBuilder builder = make_uniform_world();
  const std::vector<ObjectId> characters = add_spread_characters(builder);
  ScriptedCity city(GetParam(), builder.get_world(), characters, /*node_count=*/6);
  OpenLoopLoad load(city, make_action({}, "dismount {}"));
  load.run_load(6s, action_interval);
  for (const auto& [silence, max_takeover_count] : {std::pair{200ms, 0U}, {289ms, 2U}}) {
    const SessionId last_session = city.get_authority().get_metadata().last_session;
    for (const std::size_t index : {0, 1}) city.nodes[index]->pause();
    load.run_load(silence, /*interval=*/12ms);
    for (const std::size_t index : {0, 1}) city.nodes[index]->resume();
    EXPECT_LT(load.run_load(1s, action_interval).longest_wait_s, 0.6);
    for (const SimulatedCity::Player& player : city.players)
      EXPECT_EQ(player.get_process().get_client().get_clock_rate(), 1);
    // The long gap of the heartbeats expires meanwhile.
    EXPECT_LT(load.run_load(30s, action_interval).longest_wait_s, 0.3);
    EXPECT_LE(to_number(city.get_authority().get_metadata().last_session),
              to_number(last_session) + max_takeover_count);
  }
  city.expect_no_violations();
}

// The cost of a message rises until the log can afford neither the notices nor the steps.
TEST_P(ClockRateTest, NoticesSlowTheClockAtNoLoadThatTheLogCanAffordWithoutThem) {
  const auto measure_rates = [&](int notice_batch_count) {
    WorldBuilder builder = make_uniform_world();
    const std::vector<ObjectId> characters = add_spread_characters(builder);
    ScriptedCity city(GetParam(), builder.get_world(), characters,
                      CityOptions{.node_count = 2, .notice_batch_count = notice_batch_count});
    OpenLoopLoad load(city, make_action({}, "dismount {}"));
    load.run_load(6s, action_interval);
    std::map<int, double> min_rates;  // By the cost in microseconds.
    for (int cost_us = 4'000; cost_us <= 7'000; cost_us += 500) {
      for (const SimulatedCity::Replica& replica : city.replicas)
        replica.host->receive_duration = 1us * cost_us;
      double& min_rate = min_rates[cost_us] = 1;
      for (int count = 0; count < 40; ++count) {
        load.run_load(250ms, action_interval);
        min_rate = std::min(min_rate, city.players[0].get_process().get_client().get_clock_rate());
      }
    }
    return min_rates;
  };
  const std::map<int, double> plain_rates = measure_rates(0);
  const std::map<int, double> notice_rates = measure_rates(48);
  ASSERT_EQ(plain_rates.begin()->second, 1);
  ASSERT_LT(plain_rates.rbegin()->second, 0.9);
  for (const auto& [cost_us, rate] : plain_rates) {
    if (rate == 1) {
      EXPECT_EQ(notice_rates.at(cost_us), 1) << "at " << cost_us << " us per message";
    }
  }
}

// Each player walks east at 1 m/s, and crosses the other border back and forth. The first one
// stays within a district.
TEST_P(ClockRateTest, PlayersAtADistrictsCornerLoseNoStepOnSeparateMachines) {
  constexpr int player_count = 12;
  constexpr int duration_s = 100;
  WorldBuilder builder = make_uniform_world();
  builder.add_character(make_pose(20, 20), 0);
  for (int index = 1; index < player_count; ++index)
    builder.add_character(make_pose(220 + index, 196 + index), 0);
  proto::CreateWorld world = builder.get_world();
  define_districts(*world.mutable_definition(), /*shard_count=*/4);
  assign_first_shards(world);
  std::vector<ObjectId> characters;
  for (const proto::Object& object : world.objects()) {
    if (object.data().kind() == proto::KIND_PLAYER_CHARACTER)
      characters.emplace_back(ObjectId{object.id()});
  }
  ScriptedCity city(GetParam(), world, characters,
                    CityOptions{.node_count = 8, .are_nodes_pinned = true});
  for (SimulatedHost* host : city.nodes) host->network_delay = {200us, 8ms};
  for (const SimulatedCity::Replica& replica : city.replicas)
    replica.host->network_delay = {200us, 8ms};

  std::map<ObjectId, std::set<ShardId>> visited_shards;
  int move_count = 0;
  const auto walk_players = [&](int second_count) {
    for (int count = 0; count < 5 * second_count; ++count, ++move_count) {
      const std::int32_t north_mm_per_s = move_count / 120 % 2 == 0 ? 5'000 : -5'000;
      for (const SimulatedCity::Player& player : city.players) {
        player.host->post([&player, north_mm_per_s] {
          player.get_process().send_move({1'000, north_mm_per_s, 0});
        });
        for (const ShardId shard : city.list_shards()) {
          if (city.get_leader_state(shard).get_store().contains(player.character))
            visited_shards[player.character].insert(shard);
        }
      }
      city.cluster.run_for(200ms);
    }
    std::vector<std::int32_t> positions;
    positions.reserve(city.players.size());
    for (const SimulatedCity::Player& player : city.players)
      positions.push_back(
          player.get_process().get_client().find_object(player.character)->position.x);
    return positions;
  };
  const std::vector<std::int32_t> start_positions = walk_players(2);
  const std::vector<std::int32_t> end_positions = walk_players(duration_s);
  const auto get_distance_m = [&](int index) {
    return static_cast<double>(end_positions[index] - start_positions[index]) / quanta_per_meter;
  };
  EXPECT_GE(get_distance_m(0), duration_s);
  for (int index = 1; index < player_count; ++index) {
    // Either sample may be one step earlier.
    EXPECT_NEAR(get_distance_m(index), get_distance_m(0), 0.06);
    EXPECT_EQ(visited_shards[characters[index]].size(), 4U);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClockRateTest, testing::Values(1, 2));

}  // namespace
}  // namespace nimbara
