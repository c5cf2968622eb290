#include <gtest/gtest-spi.h>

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

// Expected to fail: a known issue of README.md.
TEST_F(IsolatedNodePlanningTest, KnownDefectIsolatedMajorityKeepsItsAreasWithoutCapacity) {
  for (const ObjectId id : add_objects(ObjectType::npc, 200, {})) script_costs[id] = 450us;
  const std::vector<SessionId> sessions = start_world(3);
  run_for(5s);
  for (int second = 0; second < 10; ++second) {
    for (const int index : {0, 1})
      coordinator->record_shard_access(sessions[index], /*lacks_shard=*/true, now);
    run_for(1s);
  }
  const std::size_t partition_count = count_partitions(sessions[0]) + count_partitions(sessions[1]);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(partition_count, 0U), "partition_count");
}

}  // namespace
}  // namespace nimbara::coordinator
