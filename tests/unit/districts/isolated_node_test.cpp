// Nodes that reach their own shard, but not a neighbouring one.
#include "tests/unit/districts/district_city.h"

namespace nimbara {
namespace {

// The border between shards 0 and 1 is at x = 1000 m.
class IsolatedNodeTest : public testing::Test, protected DistrictCity {
 protected:
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  [[nodiscard]] const ShardMetadata& get_metadata() const {
    return find_authority(0)->get_metadata();
  }
  [[nodiscard]] const SimulatedHost& get_node(SessionId session) const {
    return **std::ranges::find(nodes, get_metadata().sessions.at(session).node_name(),
                               &SimulatedHost::get_address);
  }
  [[nodiscard]] bool has_area(const SimulatedHost& node) const {
    return std::ranges::any_of(get_metadata().map.partitions(), [&](const auto& partition) {
      return &get_node(SessionId{partition.session()}) == &node;
    });
  }
  void block_neighbour(const SimulatedHost& node) {
    for (const Replica& replica : replicas) {
      if (replica.shard == 1) cluster.get_network().block_dials(node, *replica.host);
    }
  }
  // Returns the node that had the character. It has not received any door of shard 1.
  const SimulatedHost& isolate_border_node() {
    for (const SimulatedHost* node : nodes) {
      if (node != nodes[1]) block_neighbour(*node);
    }
    get_driver().log_in(character_);
    wait_until([&] { return get_driver().is_idle(); });
    const SimulatedHost& owner = get_node(find_object(character_)->session);
    cluster.get_network().heal();
    block_neighbour(owner);
    return owner;
  }
  void start_pinned_nodes(int extra_node_count) {
    start_shards();
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) add_node(shard, ShardId{shard});
    for (int count = 0; count < extra_node_count; ++count) add_node(0, ShardId{0});
    cluster.run_for(3s);
  }
  void expect_crossing_within(Duration timeout) {
    get_driver().set_velocity(character_, {7'000, 0, 0});
    wait_until(
        [&] {
          const Object* character = find_object(character_);
          return character != nullptr && character->pose.position.x > to_quanta(1001);
        },
        timeout);
    get_driver().set_velocity(character_, {});
  }

  ObjectId character_ = add_character(0, make_pose(998, 50));
};

TEST_F(IsolatedNodeTest, HasNoAreaUntilItReachesTheNeighbourAgain) {
  start_pinned_nodes(/*extra_node_count=*/1);
  const SimulatedHost& isolated = isolate_border_node();

  expect_crossing_within(3s);
  for (int second = 0; second < 30; ++second) {
    ASSERT_FALSE(has_area(isolated)) << "after " << second << " s";
    cluster.run_for(1s);
  }

  cluster.get_network().heal();
  wait_until([&] { return has_area(isolated); });
  const std::uint64_t expected_version = get_metadata().map.version();
  cluster.run_for(5s);
  EXPECT_EQ(get_metadata().map.version(), expected_version);
}

TEST_F(IsolatedNodeTest, PoolAddsANodeIfAllOfADistrictAreIsolated) {
  start_pinned_nodes(/*extra_node_count=*/1);
  add_node(0, std::nullopt);
  cluster.run_for(2s);
  ASSERT_EQ(count_open_sessions(0), 2U);
  block_neighbour(*nodes[0]);
  block_neighbour(*nodes[shard_count]);
  get_driver().log_in(character_);

  expect_crossing_within(5s);
}

TEST_F(IsolatedNodeTest, ServesOnIfNoNodeReachesTheNeighbour) {
  start_pinned_nodes(/*extra_node_count=*/1);
  block_neighbour(*nodes[0]);
  block_neighbour(*nodes[shard_count]);
  get_driver().log_in(character_);
  cluster.run_for(20s);
  const std::uint64_t expected_version = get_metadata().map.version();

  cluster.run_for(30s);

  EXPECT_EQ(get_metadata().map.version(), expected_version);
  EXPECT_EQ(run_action(character_, {}, "chat { text: 'hello' }"), proto::RESULT_OK);
}

TEST_F(IsolatedNodeTest, KeepsItsAreasWhileTheNeighbourIsDown) {
  start_pinned_nodes(/*extra_node_count=*/1);
  get_driver().log_in(character_);
  cluster.run_for(15s);
  const std::uint64_t expected_version = get_metadata().map.version();

  stop_shard(1);
  cluster.run_for(8s);
  restart_shard(1);
  cluster.run_for(5s);

  EXPECT_EQ(get_metadata().map.version(), expected_version);
}

TEST_F(IsolatedNodeTest, NeighboursNodesDoNotHideALeadersLackOfItsOwn) {
  start_pinned_nodes(/*extra_node_count=*/0);
  get_driver().log_in(character_);
  cluster.run_for(2s);
  const Replica* isolated_leader = find_leader(1);

  cluster.get_network().block_dials(*nodes[1], *isolated_leader->host);
  cluster.run_for(1500ms);

  EXPECT_NE(find_leader(1), isolated_leader);
}

}  // namespace
}  // namespace nimbara
