#include "tests/unit/coordinator/coordinator_fixture.h"

namespace nimbara::coordinator {
namespace {

class SlowNodePlanningTest : public CoordinatorTest {
 protected:
  SlowNodePlanningTest() {
    add_objects(ObjectType::npc, 1'000, {});
    player_ids = add_objects(ObjectType::player, 200, {});
    sessions = start_world(8);
    run_for(2s);
  }

  [[nodiscard]] std::ptrdiff_t count_empty_nodes() const {
    return std::ranges::count_if(sessions, [&](SessionId id) { return count_partitions(id) == 0; });
  }
  [[nodiscard]] proto::Status get_status() const {
    proto::Status status;
    coordinator->describe_slow_machines(status);
    return status;
  }
  // Returns the time from the end of a slow episode until the node has a partition again.
  Duration measure_recovery(SessionId session) {
    nodes[session].lateness = 30ms;
    run_for(1s);
    EXPECT_EQ(count_roots(session), 0U);
    nodes[session].lateness = {};
    const Instant start_time = now;
    while (count_partitions(session) == 0 && now - start_time < 60s) run_for(50ms);
    return now - start_time;
  }

  std::vector<ObjectId> player_ids;
  std::vector<SessionId> sessions;
};

TEST_F(SlowNodePlanningTest, ReportsAndEvacuatesOnlyTheSlowNode) {
  nodes[sessions[0]].round_trip = 50ms;
  run_for(1s);
  EXPECT_EQ(count_roots(sessions[0]), 0U);
  EXPECT_EQ(count_empty_nodes(), 1);
  EXPECT_THAT(takeovers, testing::IsEmpty());
  const proto::Status status = get_status();
  ASSERT_EQ(status.slow_machines_size(), 1);
  EXPECT_EQ(status.slow_machines(0).delay_us(), 50'000U);
  EXPECT_EQ(status.slow_machines(0).peer_delay_us(), 200U);
  EXPECT_EQ(status.slow_machines(0).action(), "players moved");
}

TEST_F(SlowNodePlanningTest, OmitsSessionThatTheRecordBeingAppliedHasClosed) {
  nodes[sessions[0]].lateness = 30ms;
  run_for(1s);
  disconnect_node(sessions[0]);
  const proto::Record takeover = coordinator->poll(now).value_or(proto::Record{});
  EXPECT_EQ(authority.apply(get_successor(authority.get_metadata().index), takeover).closed_session,
            sessions[0]);
  EXPECT_EQ(get_status().slow_machines_size(), 0);
}

TEST_F(SlowNodePlanningTest, MovesNothingIfMostNodesAreSlow) {
  const std::uint64_t version = get_map().version();
  for (const SessionId session : std::span(sessions).first(5)) nodes[session].lateness = 30ms;
  run_for(5s);
  EXPECT_EQ(get_map().version(), version);
  EXPECT_EQ(get_status().slow_machines_size(), 0);
}

TEST_F(SlowNodePlanningTest, RecoveryTimeDoublesWithEachEpisode) {
  EXPECT_NEAR(to_seconds(measure_recovery(sessions[0])), 8, 0.5);
  EXPECT_NEAR(to_seconds(measure_recovery(sessions[0])), 16, 0.5);
}

TEST_F(SlowNodePlanningTest, LimitsTheRateOfEvacuations) {
  for (const SessionId session : std::span(sessions).first(4)) nodes[session].lateness = 30ms;
  run_for(4s);
  EXPECT_EQ(count_empty_nodes(), 3);
  run_for(2s);
  EXPECT_EQ(count_empty_nodes(), 4);
}

TEST_F(SlowNodePlanningTest, NeitherNewLeaderNorTakeoverRefillsTheSlowNode) {
  nodes[sessions[0]].lateness = 30ms;
  run_for(1s);
  const std::uint64_t version = get_map().version();
  change_leader();
  run_for(2s);
  EXPECT_EQ(get_map().version(), version);
  disconnect_node(sessions[1]);
  run_for(detection_interval);
  EXPECT_EQ(count_roots(sessions[0]) + count_roots(sessions[1]), 0U);
}

TEST_F(SlowNodePlanningTest, KeepsPlayersThatWouldOverloadAnotherNode) {
  std::map<SessionId, ObjectId> scripted_ids;
  for (const ObjectId id : player_ids) scripted_ids[get_object(id).session] = id;
  for (const auto& [session, id] : scripted_ids) script_costs[id] = 18ms;
  nodes[sessions[0]].lateness = 30ms;
  run_for(3s);
  EXPECT_EQ(count_empty_nodes(), 0);
  ASSERT_EQ(get_status().slow_machines_size(), 1);
  EXPECT_EQ(get_status().slow_machines(0).action(), "");
}

}  // namespace
}  // namespace nimbara::coordinator
