// Players leave a slow simulation node, and only a slow one.
#include "tests/simulator/scripted_city.h"
#include "tests/support/slow_faults.h"

namespace nimbara {
namespace {

// Four nodes with one player each.
class SlowNodeTest : public testing::TestWithParam<SlowFault> {
 protected:
  SlowNodeTest() { city_.cluster.run_for(2s); }
  void TearDown() override {
    for (SimulatedHost* node : city_.nodes) SlowFault{}.apply_to(*node);
    for (const auto& replica : city_.replicas) SlowFault{}.apply_to(*replica.host);
    city_.expect_no_violations();
  }

  [[nodiscard]] std::uint64_t get_map_version() {
    return city_.get_authority().get_metadata().map.version();
  }
  // Losses may by chance hit one node first. It is then evacuated and refilled once.
  [[nodiscard]] static std::uint64_t get_max_map_change_count() {
    return GetParam().loss_fraction > 0 ? 3 : 0;
  }
  [[nodiscard]] bool has_partition(const SimulatedHost& node) {
    const ShardMetadata& metadata = city_.get_authority().get_metadata();
    return std::ranges::any_of(metadata.map.partitions(), [&](const auto& partition) {
      return metadata.sessions.at(SessionId{partition.session()}).node_name() == node.get_address();
    });
  }
  // Returns the longest wait for the results of consecutive actions.
  Duration measure_latency(Duration duration) {
    Duration latency{};
    for (const Instant end_time = city_.cluster.get_scheduler().get_time() + duration;
         city_.cluster.get_scheduler().get_time() < end_time;) {
      const Instant start_time = city_.cluster.get_scheduler().get_time();
      city_.run_action(city_.players[0], make_action(door_, "toggle_door {}"));
      latency = std::max(latency, city_.cluster.get_scheduler().get_time() - start_time);
      city_.cluster.run_for(60ms);
    }
    return latency;
  }

  WorldBuilder builder_ = make_uniform_world();
  std::vector<ObjectId> characters_{builder_.add_character(make_pose(100, 100), 0),
                                    builder_.add_character(make_pose(400, 100), 0),
                                    builder_.add_character(make_pose(100, 400), 0),
                                    builder_.add_character(make_pose(400, 400), 0)};
  ObjectId door_ = builder_.add_root(proto::KIND_DOOR, make_pose(104, 100));
  ScriptedCity city_{1, builder_.get_world(), characters_, 4};
};

TEST_P(SlowNodeTest, PlayersLeaveAndWorkReturnsAfterRecovery) {
  SimulatedHost& node = *city_.find_owner(characters_[0]);
  GetParam().apply_to(node);
  // A node with one player loses few packets, so they take longer to show.
  measure_latency(GetParam().loss_fraction > 0 ? 8s : 2s);
  EXPECT_NE(city_.find_owner(characters_[0]), &node);

  EXPECT_LT(measure_latency(2s), 70ms);
  EXPECT_FALSE(city_.cluster.run_until([&] { return has_partition(node); }, 30s));

  SlowFault{}.apply_to(node);
  EXPECT_LT(measure_latency(11s), 70ms);
  EXPECT_TRUE(has_partition(node));
}

TEST_P(SlowNodeTest, NothingMovesIfTheLeaderIsSlow) {
  const std::uint64_t version = get_map_version();
  GetParam().apply_to(*city_.find_leader()->host);
  city_.cluster.run_for(20s);
  EXPECT_LE(get_map_version() - version, get_max_map_change_count());
}

TEST_P(SlowNodeTest, NothingMovesIfAllNodesAreSlow) {
  const std::uint64_t version = get_map_version();
  for (SimulatedHost* node : city_.nodes) GetParam().apply_to(*node);
  city_.cluster.run_for(20s);
  EXPECT_LE(get_map_version() - version, get_max_map_change_count());
}

INSTANTIATE_TEST_SUITE_P(, SlowNodeTest, testing::ValuesIn(slow_faults),
                         testing::PrintToStringParamName());

using BusyNodeTest = SlowNodeTest;

TEST_F(BusyNodeTest, EqualLossMovesNothingWithMostSeeds) {
  int changed_map_count = 0;
  for (std::uint64_t seed = 1; seed <= 9; ++seed) {
    ScriptedCity city(seed, builder_.get_world(), characters_, 4);
    city.cluster.run_for(2s);
    const std::uint64_t version = city.get_authority().get_metadata().map.version();
    const SlowFault fault{.loss_fraction = 0.05, .retransmission_timeout = 50ms};
    for (SimulatedHost* node : city.nodes) fault.apply_to(*node);
    city.cluster.run_for(5s);
    changed_map_count += city.get_authority().get_metadata().map.version() != version ? 1 : 0;
  }
  EXPECT_LE(changed_map_count, 4);
}

TEST_F(BusyNodeTest, HeavyPartitionStays) {
  const std::uint64_t version = get_map_version();
  EXPECT_EQ(
      city_.run_action(city_.players[0], make_action(door_, "set_script_cost { cost_us: 28000 }")),
      proto::RESULT_OK);
  city_.cluster.run_for(10s);
  EXPECT_EQ(get_map_version(), version);
}

TEST_F(BusyNodeTest, DistantAndStarvedMachinesCauseNoTakeover) {
  city_.cluster.run_for(5s);
  const std::uint64_t version = get_map_version();
  const SlowFault fault{.network_delay = {20ms, 30ms}, .cpu_share = 0.25};
  for (SimulatedHost* node : city_.nodes) fault.apply_to(*node);
  for (const auto& replica : city_.replicas) fault.apply_to(*replica.host);
  city_.cluster.run_for(60s);
  EXPECT_EQ(get_map_version(), version);
}

}  // namespace
}  // namespace nimbara
