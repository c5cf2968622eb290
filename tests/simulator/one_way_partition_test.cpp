// Partitions that leave a process able to send, or a leader with its quorum.
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

TEST(OneWayPartitionTest, ReplacesNodeThatSendsButDoesNotReceiveWithinOneSecond) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId character = builder.add_character(make_pose(100, 100), 0);
  ScriptedCity city(1, builder.get_world(), {character});
  const SimulatedHost* owner = city.find_owner(character);

  for (const auto& replica : city.replicas) city.cluster.get_network().block(*replica.host, *owner);

  EXPECT_TRUE(city.cluster.run_until([&] { return city.find_owner(character) != owner; }, 1s));
  city.cluster.get_network().heal();
  city.expect_no_violations();
}

TEST(OneWayPartitionTest, MovesLeadershipToTheOnlyReplicaThatGatewaysReach) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    WorldBuilder builder = make_uniform_world();
    const ObjectId character = builder.add_character(make_pose(100, 100), 0);
    ScriptedCity city(seed, builder.get_world(), {character});
    const auto& reachable_replica = city.replicas[seed % 3];
    for (const auto& replica : city.replicas) {
      if (&replica == &reachable_replica) continue;
      for (const SimulatedHost* gateway : city.gateways) {
        city.cluster.get_network().block(*gateway, *replica.host);
        city.cluster.get_network().block(*replica.host, *gateway);
      }
    }

    EXPECT_TRUE(
        city.cluster.run_until([&] { return city.find_leader() == &reachable_replica; }, 4s))
        << "seed " << seed;
    city.cluster.get_network().heal();
    city.expect_no_violations();
  }
}

class LeaderWithoutNodesTest : public testing::Test {
 protected:
  void block_nodes(const SimulatedCity::Replica& replica) {
    for (const SimulatedHost* node : city.nodes) {
      city.cluster.get_network().block(*node, *replica.host);
      city.cluster.get_network().block(*replica.host, *node);
    }
  }

  // Returns whether the character gets an owner with a session after `old_session` in `timeout`.
  bool run_until_regranted(Duration timeout) {
    return city.cluster.run_until(
        [&] {
          return city.find_leader() != nullptr && city.get_object(character).session > old_session;
        },
        timeout);
  }

  int count_leader_changes(Duration duration) {
    int change_count = 0;
    const SimulatedCity::Replica* previous_leader = city.find_leader();
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      city.cluster.run_for(100ms);
      const SimulatedCity::Replica* leader = city.find_leader();
      if (leader != nullptr && std::exchange(previous_leader, leader) != leader) ++change_count;
    }
    return change_count;
  }

  WorldBuilder builder = make_uniform_world();
  ObjectId character = builder.add_character(make_pose(100, 100), 0);
  ScriptedCity city{1, builder.get_world(), {character}};
  SessionId old_session = city.get_authority().get_metadata().last_session;
};

TEST_F(LeaderWithoutNodesTest, TransfersIfCutOffBeforeRestartedNodesHaveAnArea) {
  // A node with a former one's name would get its area at once.
  for (SimulatedHost* node : std::vector(city.nodes)) {
    node->kill();
    city.add_node();
  }
  for (const auto& replica : city.replicas) replica.host->kill();
  for (const auto& replica : city.replicas) replica.host->restart();
  city.wait_until("a new session", [&] {
    return city.find_leader() != nullptr &&
           city.get_authority().get_metadata().last_session > old_session;
  });
  ASSERT_FALSE(run_until_regranted(300ms));

  block_nodes(*city.find_leader());

  EXPECT_TRUE(run_until_regranted(1500ms));
  city.cluster.get_network().heal();
  city.expect_no_violations();
}

TEST_F(LeaderWithoutNodesTest, FindsTheOnlyReplicaThatRestartedNodesReach) {
  for (const auto& reachable_replica : city.replicas) {
    old_session = city.get_authority().get_metadata().last_session;
    for (SimulatedHost* node : city.nodes) node->kill();
    city.cluster.run_for(100ms);
    for (const auto& replica : city.replicas) {
      if (&replica != &reachable_replica) block_nodes(replica);
    }
    for (SimulatedHost* node : city.nodes) node->restart();

    EXPECT_TRUE(run_until_regranted(3s));
    city.cluster.get_network().heal();
    EXPECT_EQ(count_leader_changes(2s), 0);
  }
  city.expect_no_violations();
}

TEST_F(LeaderWithoutNodesTest, StaysWhileAllNodesAreDown) {
  for (int outage_index = 0; outage_index < 2; ++outage_index) {
    old_session = city.get_authority().get_metadata().last_session;
    for (SimulatedHost* node : city.nodes) node->kill();
    EXPECT_EQ(count_leader_changes(50s), 0);

    for (SimulatedHost* node : city.nodes) node->restart();
    EXPECT_TRUE(run_until_regranted(1s));
    EXPECT_EQ(count_leader_changes(2s), 0);
  }
  city.expect_no_violations();
}

}  // namespace
}  // namespace nimbara
