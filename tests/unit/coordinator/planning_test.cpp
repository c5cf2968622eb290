#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"
#include "tests/unit/coordinator/coordinator_fixture.h"

namespace nimbara::coordinator {
namespace {

class PlanningTest : public CoordinatorTest {
 protected:
  static constexpr Square plaza{1'700, 2'300, 45};

  void expect_stable_map() {
    const std::uint64_t version = get_map().version();
    run_for(30s);
    change_leader();
    run_for(30s);
    EXPECT_EQ(get_map().version(), version);
  }

  // Puts one player and three props into each of the instances from 1, at equal coordinates.
  std::vector<ObjectId> add_interiors(std::uint32_t count) {
    std::vector<ObjectId> players;
    for (std::uint32_t instance = 1; instance <= count; ++instance) {
      add_objects(ObjectType::npc, 3, {200, 200, 5, instance});
      players.push_back(add_objects(ObjectType::player, 1, {200, 200, 0, instance}).front());
    }
    return players;
  }

  void expect_one_owner_per_interior() {
    std::map<InstanceId, PartitionId> owners;
    for (const Object& object : authority.get_store().get_elements()) {
      if (object.pose.instance == InstanceId{}) continue;
      EXPECT_EQ(owners.try_emplace(object.pose.instance, object.partition).first->second,
                object.partition);
    }
  }

  void expect_root_counts(double min_count, double max_count) {
    for (const auto& [session, node] : nodes) {
      EXPECT_GE(count_roots(session), min_count) << "session " << to_number(session);
      EXPECT_LE(count_roots(session), max_count) << "session " << to_number(session);
    }
  }
};

TEST_F(PlanningTest, FirstMapBalancesASkewedCity) {
  add_objects(ObjectType::npc, 6'000, {});
  add_objects(ObjectType::npc, 6'000, {1'000, 3'000, 500});
  start_world(30);
  EXPECT_EQ(get_map().version(), 1U);
  expect_root_counts(390, 410);
  expect_stable_map();
}

TEST_F(PlanningTest, EveryNodeGetsAnAreaInAnEmptyWorld) {
  for (const SessionId session : start_world(5)) EXPECT_EQ(count_partitions(session), 1U);
  const SessionId late_session = join_node();
  run_for(1s);
  EXPECT_EQ(count_partitions(late_session), 1U);
}

TEST_F(PlanningTest, LateNodesAreBalancedByOnePlan) {
  add_objects(ObjectType::npc, 8'000, {});
  start_world(1);
  for (int index = 0; index < 7; ++index) join_node();
  run_for(2s);
  EXPECT_EQ(get_map().version(), 2U);
  expect_root_counts(900, 1'100);
}

TEST_F(PlanningTest, RestartedNodeGetsTheAreaBackWithoutASplit) {
  add_objects(ObjectType::npc, 8'000, {});
  disconnect_node(start_world(8).front());
  run_for(5s);
  join_node();
  run_for(2s);
  EXPECT_EQ(get_map().partitions_size(), 8);
  expect_root_counts(950, 1'050);
}

TEST_F(PlanningTest, SurvivorsShareTheLoadOfALostNode) {
  add_objects(ObjectType::npc, 16'000, {});
  disconnect_node(start_world(8).front());
  run_for(15s);
  expect_root_counts(1'900, 1.6 * 16'000 / 7);
  run_for(15s);
  expect_stable_map();
}

TEST_F(PlanningTest, SplitThresholdGrowsWithThePlayersPerNode) {
  add_objects(ObjectType::player, 2'000, {});
  start_world(2);
  run_for(15s);
  EXPECT_LE(get_max_player_count(), 500U);
  EXPECT_GT(get_max_player_count(), options.split_player_count);
  expect_stable_map();
}

TEST_F(PlanningTest, CrowdSplitsAndMergesAfterDispersal) {
  add_objects(ObjectType::npc, 16'000, {});
  const std::vector<ObjectId> players = add_objects(ObjectType::player, 400, {});
  start_world(16);
  scatter_objects(players, plaza);
  run_for(5s);
  EXPECT_LE(get_max_player_count(), options.split_player_count);
  run_for(40s);
  expect_stable_map();

  const int crowded_partition_count = get_map().partitions_size();
  scatter_objects(players, {});
  run_for(options.merge_delay - 1s);
  EXPECT_GE(get_map().partitions_size(), crowded_partition_count);
  run_for(30s);
  EXPECT_LT(get_map().partitions_size(), crowded_partition_count);
  run_for(30s);
  expect_stable_map();
}

TEST_F(PlanningTest, PartsOfALargeCrowdGoToDifferentNodes) {
  add_objects(ObjectType::npc, 120'000, {});
  const std::vector<ObjectId> crowd = add_objects(ObjectType::player, 2'400, {});
  start_world(6);
  scatter_objects(crowd, {1'700, 2'300, 160});
  run_for(6s);
  std::map<SessionId, int> player_counts;
  for (const ObjectId id : crowd) ++player_counts[get_object(id).session];
  EXPECT_THAT(player_counts, testing::Each(testing::Pair(testing::_, testing::Le(650))));
  expect_stable_map();
}

TEST_F(PlanningTest, SplitThresholdAndMinimumWidthHold) {
  add_objects(ObjectType::player, 150, plaza);
  start_world(1);
  run_for(5s);
  EXPECT_EQ(get_map().partitions_size(), 1);

  options.split_player_count = 2;
  options.merge_player_count = 1;
  change_leader();
  run_for(20s);
  EXPECT_GE(get_map().partitions_size(), 4);
  for (const auto& partition : get_map().partitions()) {
    for (const Axis axis : spatial_axes) {
      EXPECT_GE(get_interval(from_proto(partition.area()), axis).get_length(), to_quanta(64));
    }
  }
}

TEST_F(PlanningTest, MovingCrowdLeavesNoTrailOfPartitions) {
  add_objects(ObjectType::npc, 8'000, {});
  const std::vector<ObjectId> players = add_objects(ObjectType::player, 400, {});
  start_world(8);
  std::mt19937_64 random{3};
  std::uniform_real_distribution<double> coordinate(100, 3'900);
  for (int round = 0; round < 25; ++round) {
    scatter_objects(players, {coordinate(random), coordinate(random), 45});
    run_for(15s);
    ASSERT_LE(get_map().partitions_size(), 5 * 8) << "round " << round;
  }
}

TEST_F(PlanningTest, CoupledCrowdIsNotSplit) {
  link_in_chain(add_objects(ObjectType::player, 200, {2'000, 2'000, 500}));
  start_world(1);
  run_for(10s);
  EXPECT_EQ(get_map().partitions_size(), 1);
}

TEST_F(PlanningTest, OverloadedGroupIsIsolatedUntilItsCostEnds) {
  add_objects(ObjectType::npc, 8'000, {});
  const ObjectId costly_id = add_objects(ObjectType::player, 1, {1'500, 2'500, 0}).front();
  start_world(4);
  run_for(2s);
  script_costs[costly_id] = 400ms;
  run_for(2s);

  const SessionId owner = get_object(costly_id).session;
  const Rectangle area =
      from_proto(find_partition(get_map(), get_object(costly_id).partition)->area());
  EXPECT_EQ(count_partitions(owner), 1U);
  for (const Axis axis : spatial_axes)
    EXPECT_EQ(get_interval(area, axis).get_length(), to_quanta(64));
  run_for(60s);
  expect_stable_map();
  EXPECT_LT(count_roots(owner), 20U);

  script_costs.clear();
  run_for(30s);
  expect_root_counts(0.4 * 2'000, 1.6 * 2'000);
}

TEST_F(PlanningTest, DivisibleCostIsSpreadOverNodes) {
  add_objects(ObjectType::npc, 8'000, {});
  const std::vector<ObjectId> players = add_objects(ObjectType::player, 60, {500, 500, 300});
  start_world(8);
  for (const ObjectId id : players) script_costs[id] = 2ms;
  run_for(30s);
  std::map<SessionId, Duration> costs;
  for (const auto& [id, cost] : script_costs) costs[get_object(id).session] += cost;
  for (const auto& [session, cost] : costs) EXPECT_LT(cost, 40ms);
  run_for(60s);
  expect_stable_map();
}

TEST_F(PlanningTest, CrowdMovesToANodeWithAShortRoundTrip) {
  add_objects(ObjectType::npc, 8'000, {});
  const ObjectId player = add_objects(ObjectType::player, 100, {500, 500, 20}).front();
  const std::vector<SessionId> sessions = start_world(4);
  const SessionId distant_session = get_object(player).session;
  // A single distant node would be slow, and lose every partition with players.
  const SessionId near_session = sessions[sessions[0] == distant_session ? 1 : 0];
  for (auto& [session, node] : nodes) {
    if (session != near_session) node.round_trip = 40ms;
  }
  run_for(15s);
  EXPECT_EQ(get_object(player).session, near_session);
  EXPECT_GT(count_roots(distant_session), 0U);
  expect_stable_map();
}

TEST_F(PlanningTest, InteriorsAtEqualCoordinatesAreBalancedWithoutDividingOne) {
  add_interiors(1'000);
  const std::vector<SessionId> sessions = start_world(4);
  expect_root_counts(950, 1'050);
  run_for(15s);
  EXPECT_LE(get_max_player_count(), options.split_player_count);
  EXPECT_LE(get_map().partitions_size(), 8);
  expect_one_owner_per_interior();
  expect_stable_map();

  disconnect_node(sessions.front());
  run_for(1s);
  expect_root_counts(900, 1'600);
  expect_one_owner_per_interior();
}

TEST_F(PlanningTest, InteriorsSplitFromTheCityAndMergeAfterTheirPlayersLeave) {
  add_objects(ObjectType::npc, 8'000, {});
  const std::vector<ObjectId> players = add_objects(ObjectType::player, 400, {});
  start_world(8);
  for (std::uint32_t instance = 0; const ObjectId id : players)
    scatter_objects({id}, {200, 200, 0, ++instance});
  run_for(10s);
  EXPECT_LE(get_max_player_count(), options.split_player_count);
  run_for(40s);
  expect_stable_map();

  scatter_objects(players, {});
  run_for(60s);
  for (const auto& partition : get_map().partitions())
    EXPECT_EQ(get_region(partition).instances, InstanceRange{}) << partition.DebugString();
}

TEST_F(PlanningTest, ScriptCostOfInteriorsIsSpreadOverNodes) {
  add_objects(ObjectType::npc, 8'000, {});
  const std::vector<ObjectId> players = add_interiors(60);
  start_world(8);
  for (const ObjectId id : players) script_costs[id] = 2ms;
  run_for(30s);
  std::map<SessionId, Duration> costs;
  for (const auto& [id, cost] : script_costs) costs[get_object(id).session] += cost;
  for (const auto& [session, cost] : costs) EXPECT_LT(cost, 40ms);
  run_for(60s);
  expect_stable_map();
}

TEST_F(PlanningTest, OverloadedInteriorIsIsolatedFromThoseAtItsCoordinates) {
  add_objects(ObjectType::npc, 8'000, {});
  const ObjectId costly_id = add_interiors(60)[30];
  start_world(4);
  run_for(2s);
  script_costs[costly_id] = 400ms;
  run_for(5s);
  EXPECT_EQ(count_roots(get_object(costly_id).session), 4U);
  run_for(60s);
  expect_stable_map();
}

TEST(KdTreeTest, RejectsPinwheel) {
  std::vector<Region> regions{
      {{0, 0, 2, 1}}, {{2, 0, 3, 2}}, {{1, 2, 3, 3}}, {{0, 1, 1, 3}}, {{1, 1, 2, 2}}};
  EXPECT_THAT(find_adjacent_pairs(regions), testing::IsEmpty());
  EXPECT_FALSE(is_kd_tree(regions));
}

}  // namespace
}  // namespace nimbara::coordinator
