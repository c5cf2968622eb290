#include "tests/unit/coordinator/coordinator_fixture.h"

namespace nimbara::coordinator {
namespace {

class IsolatedNodePlanningTest : public CoordinatorTest {
 protected:
  // Returns the partition count of one of two nodes, after it has lacked a shard for 10 s.
  std::size_t count_isolated_partitions(Duration total_step_cost) {
    constexpr int npc_count = 200;
    for (const ObjectId id : add_objects(ObjectType::npc, npc_count, {}))
      script_costs[id] = total_step_cost / npc_count;
    const SessionId isolated = start_world(2).front();
    run_for(5s);
    EXPECT_GT(count_partitions(isolated), 0U);
    for (int second = 0; second < 10; ++second) {
      coordinator->record_shard_access(isolated, /*lacks_shard=*/true, now);
      run_for(1s);
    }
    return count_partitions(isolated);
  }
};

TEST_F(IsolatedNodePlanningTest, LosesItsAreasToANodeWithCapacity) {
  EXPECT_EQ(count_isolated_partitions(30ms), 0U);
}

TEST_F(IsolatedNodePlanningTest, KeepsItsAreasIfTheOtherNodeReportsTheSameSlightlyLater) {
  for (const ObjectId id : add_objects(ObjectType::npc, 200, {})) script_costs[id] = 150us;
  const std::vector<SessionId> sessions = start_world(2);
  run_for(5s);
  for (int step = 0; step < 50; ++step) {
    coordinator->record_shard_access(sessions[0], /*lacks_shard=*/step < 30, now);
    coordinator->record_shard_access(sessions[1], /*lacks_shard=*/step >= 5 && step < 35, now);
    run_for(100ms);
    for (const SessionId session : sessions) ASSERT_GT(count_partitions(session), 0U) << step;
  }
}

TEST_F(IsolatedNodePlanningTest, GetsNoAreaBackAfterShortReportsOfTheOtherNode) {
  for (const ObjectId id : add_objects(ObjectType::npc, 200, {})) script_costs[id] = 150us;
  const std::vector<SessionId> sessions = start_world(2);
  run_for(5s);
  for (int step = 0; step < 200; ++step) {
    coordinator->record_shard_access(sessions[0], /*lacks_shard=*/true, now);
    coordinator->record_shard_access(sessions[1], /*lacks_shard=*/step >= 50 && step % 5 == 0, now);
    run_for(100ms);
    if (step < 50) continue;
    ASSERT_EQ(count_partitions(sessions[0]), 0U) << step;
  }
}

TEST_F(IsolatedNodePlanningTest, LosesItsAreasAlthoughTheOtherNodeLacksCapacity) {
  EXPECT_EQ(count_isolated_partitions(45ms), 0U);
}

// All nodes are needed for the load, and all but the last are isolated.
class IsolatedMajorityTest : public CoordinatorTest, public testing::WithParamInterface<int> {
 protected:
  IsolatedMajorityTest() {
    add_eastern_district();
    for (const ObjectId id : add_objects(ObjectType::npc, 1'000, {}))
      script_costs[id] = 30us * GetParam();
    isolated_sessions_ = start_world(GetParam());
    connected_session_ = isolated_sessions_.back();
    isolated_sessions_.pop_back();
    run_for(5s);
  }

  void run_isolated_for(Duration duration) {
    for (const Instant end_time = now + duration; now < end_time; run_for(100ms)) {
      for (const auto& [session, node] : nodes) {
        coordinator->record_shard_access(session,
                                         std::ranges::count(isolated_sessions_, session) != 0, now);
      }
    }
  }
  [[nodiscard]] std::set<SessionId> collect_border_owners() const {
    std::set<SessionId> sessions;
    for (const auto& partition : get_map().partitions()) {
      if (partition.area().max_x() > to_quanta(4'000 - 160))
        sessions.insert(SessionId{partition.session()});
    }
    return sessions;
  }
  void expect_stable_map() {
    const std::uint64_t expected_version = get_map().version();
    run_isolated_for(30s);
    EXPECT_EQ(get_map().version(), expected_version);
  }

  std::vector<SessionId> isolated_sessions_;
  SessionId connected_session_{};
};

TEST_P(IsolatedMajorityTest, LeavesOnlyTheBorder) {
  // Otherwise the connected node could have the whole border already.
  if (collect_border_owners() == std::set{connected_session_})
    std::swap(connected_session_, isolated_sessions_.front());
  run_isolated_for(2s);
  EXPECT_THAT(collect_border_owners(), testing::ElementsAre(connected_session_));
  for (const SessionId session : isolated_sessions_) EXPECT_GT(count_roots(session), 0U);
  expect_stable_map();
}

TEST_P(IsolatedMajorityTest, GetsNoBorderFromATakeoverOrAJoin) {
  run_isolated_for(2s);
  const SessionId successor = join_node();
  isolated_sessions_.push_back(join_node());
  run_isolated_for(3s);
  EXPECT_GT(count_roots(successor), 0U);
  disconnect_node(connected_session_);
  run_isolated_for(2s);
  EXPECT_THAT(collect_border_owners(), testing::ElementsAre(successor));
  expect_stable_map();
}

TEST_P(IsolatedMajorityTest, ServesOnIfTheLastNodeIsIsolatedToo) {
  run_isolated_for(2s);
  isolated_sessions_.push_back(connected_session_);
  run_isolated_for(60s);  // The border's partitions merge one by one.
  for (const SessionId session : isolated_sessions_) EXPECT_GT(count_roots(session), 0U);
  expect_stable_map();
}

INSTANTIATE_TEST_SUITE_P(, IsolatedMajorityTest, testing::Values(3, 4, 9));

}  // namespace
}  // namespace nimbara::coordinator
