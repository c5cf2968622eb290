// A leader without gateways or nodes is replaced if, and only if, a follower reaches them.
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

class LeaderWithoutPeersTest : public testing::TestWithParam<Role> {
 protected:
  [[nodiscard]] const std::vector<SimulatedHost*>& get_peers() const {
    return GetParam() == Role::gateway ? city_.gateways : city_.nodes;
  }

  // Returns the replica that is `offset` positions after the leader.
  SimulatedHost& get_member(int offset) {
    const auto leader =
        std::ranges::find(city_.replicas, city_.find_leader()->host, &SimulatedCity::Replica::host);
    return *city_.replicas[(leader - city_.replicas.begin() + offset) % 3].host;
  }

  std::uint64_t get_term() {
    city_.wait_until("a replica leads", [&] { return city_.find_leader() != nullptr; });
    return to_number(city_.find_leader()->find_process()->get_raft_status().term);
  }

  void block_peers(const SimulatedHost& replica) {
    for (const SimulatedHost* peer : get_peers()) {
      city_.cluster.get_network().block_dials(*peer, replica);
    }
  }

  void expect_result_within(Duration timeout) {
    const Instant start_time = city_.cluster.get_scheduler().get_time();
    EXPECT_EQ(city_.run_action(city_.players[0], make_action({}, "chat { text: 'hello' }")),
              proto::RESULT_OK);
    EXPECT_LT((city_.cluster.get_scheduler().get_time() - start_time) / 1ms, timeout / 1ms);
  }

  WorldBuilder builder_ = make_uniform_world();
  ObjectId character_ = builder_.add_character(make_pose(100, 100), 0);
  ScriptedCity city_{1, builder_.get_world(), {character_}};
};

TEST_P(LeaderWithoutPeersTest, TransfersOnceToTheOnlyFollowerThatReachesThem) {
  const std::uint64_t expected_term = get_term() + 1;
  for (const int offset : {0, 1}) block_peers(get_member(offset));

  city_.cluster.run_for(1100ms);
  EXPECT_EQ(get_term(), expected_term);
  expect_result_within(1s);
  city_.cluster.run_for(10s);

  EXPECT_EQ(get_term(), expected_term);
}

TEST_P(LeaderWithoutPeersTest, TransfersIfOnlyItsOwnMessagesAreLost) {
  const std::uint64_t expected_term = get_term() + 1;
  for (const SimulatedHost* peer : get_peers()) {
    city_.cluster.get_network().block(get_member(0), *peer);
  }

  expect_result_within(2500ms);

  EXPECT_EQ(get_term(), expected_term);
}

TEST_P(LeaderWithoutPeersTest, TransfersIfElectedWithoutTheirConnections) {
  SimulatedHost& connected = get_member(0);
  for (const int offset : {1, 2}) block_peers(get_member(offset));
  for (const int offset : {1, 2}) {
    get_member(offset).kill();
    get_member(offset).restart();
    city_.cluster.run_for(2s);
  }
  connected.kill();
  city_.wait_until("another replica leads", [&] { return city_.find_leader() != nullptr; });
  connected.restart();

  expect_result_within(4s);

  EXPECT_EQ(&get_member(0), &connected);
}

TEST_P(LeaderWithoutPeersTest, TransfersToADistantFollower) {
  SimulatedHost& connected = get_member(2);
  connected.network_delay = {80ms, 80ms};
  city_.cluster.run_for(2s);
  for (const int offset : {0, 1}) block_peers(get_member(offset));

  expect_result_within(5s);
}

TEST_P(LeaderWithoutPeersTest, StaysWhileTheyAreDownAndTransfersWhenTheyReturnToAFollower) {
  const std::uint64_t initial_term = get_term();
  for (SimulatedHost* peer : get_peers()) peer->kill();
  city_.cluster.run_for(42s);
  EXPECT_EQ(get_term(), initial_term);

  const std::uint64_t expected_term = get_term() + 1;
  block_peers(get_member(0));
  for (SimulatedHost* peer : get_peers()) peer->restart();
  city_.cluster.run_for(2500ms);

  EXPECT_EQ(get_term(), expected_term);
}

TEST_P(LeaderWithoutPeersTest, StaysWhileTheyArePaused) {
  const std::uint64_t initial_term = get_term();

  for (Duration duration = 400ms; duration < 3s; duration += 170ms) {
    for (SimulatedHost* peer : get_peers()) peer->pause();
    city_.cluster.run_for(duration);
    for (SimulatedHost* peer : get_peers()) peer->resume();
    city_.cluster.run_for(1s);
  }

  EXPECT_EQ(get_term(), initial_term);
}

INSTANTIATE_TEST_SUITE_P(Roles, LeaderWithoutPeersTest,
                         testing::Values(Role::gateway, Role::simulation), [](const auto& test) {
                           return test.param == Role::gateway ? "Gateways" : "Nodes";
                         });

}  // namespace
}  // namespace nimbara
