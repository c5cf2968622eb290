#include "tests/unit/coordinator/coordinator_fixture.h"

namespace nimbara::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Property;

auto has_reason(proto::Takeover::Reason reason) {
  return Property(&proto::Takeover::reason, reason);
}

class FailureTest : public CoordinatorTest {
 protected:
  FailureTest() {
    add_objects(ObjectType::npc, 3'000, {});
    sessions = start_world(3);
  }

  void suspend_heartbeats(SessionId session, Duration duration) {
    nodes[session].is_heartbeating = false;
    run_for(duration);
    nodes.at(session).is_heartbeating = true;
    run_for(100ms);
  }

  void report_receiving(const std::vector<SessionId>& receivers, Duration duration) {
    for (const SessionId session : receivers)
      nodes[session] = {.is_heartbeating = false, .is_saving = false};
    for (const Instant end_time = now + duration; now < end_time; run_for(50ms)) {
      for (const SessionId session : receivers)
        coordinator->handle_activity(session, proto::BusyNotice::ACTIVITY_RECEIVING);
    }
  }

  std::vector<SessionId> sessions;
};

TEST_F(FailureTest, DisconnectCausesImmediateTakeover) {
  disconnect_node(sessions[0]);
  EXPECT_EQ(run_until_closed(sessions[0], 1s), detection_interval);
  EXPECT_THAT(takeovers, ElementsAre(has_reason(proto::Takeover::REASON_DISCONNECTED)));
  EXPECT_EQ(count_roots(sessions[1]) + count_roots(sessions[2]), 3'000U);
}

TEST_F(FailureTest, SilentNodeIsTakenOverAfterMinimumTimeout) {
  run_for(5s);
  nodes[sessions[0]] = {.is_heartbeating = false, .is_saving = false};
  const Duration delay = run_until_closed(sessions[0], 5s);
  EXPECT_GE(delay, 250ms);
  EXPECT_LE(delay, 275ms);
  EXPECT_THAT(takeovers, ElementsAre(has_reason(proto::Takeover::REASON_TIMEOUT)));
}

TEST_F(FailureTest, TimeoutGrowsWithJitterAndRecovers) {
  suspend_heartbeats(sessions[0], 250ms);
  suspend_heartbeats(sessions[0], 700ms);
  EXPECT_THAT(takeovers, IsEmpty());

  run_for(31s);
  nodes[sessions[0]].is_heartbeating = false;
  EXPECT_LE(run_until_closed(sessions[0], 5s), 275ms);
}

TEST_F(FailureTest, JitterOfMostNodesRaisesTheTimeoutOfTheOthers) {
  run_for(5s);
  suspend_heartbeats(sessions[1], 150ms);
  suspend_heartbeats(sessions[2], 150ms);
  suspend_heartbeats(sessions[0], 500ms);
  EXPECT_THAT(takeovers, IsEmpty());
}

TEST_F(FailureTest, PausedLeaderExpiresNoSession) {
  now += 10s;
  EXPECT_FALSE(coordinator->poll(now).has_value());
  run_for(1s);
  EXPECT_THAT(takeovers, IsEmpty());
}

TEST_F(FailureTest, NewLeaderWaitsForAttachTimeout) {
  const std::uint64_t version = get_map().version();
  change_leader();
  nodes.erase(sessions[0]);
  suspend_heartbeats(sessions[1], 800ms);
  EXPECT_EQ(get_map().version(), version);

  run_for(200ms);
  EXPECT_THAT(takeovers, ElementsAre(Property(&proto::Takeover::session, to_number(sessions[0]))));
}

TEST_F(FailureTest, NodeThatSavesNothingIsTakenOver) {
  nodes[sessions[0]].is_saving = false;
  EXPECT_NEAR(to_seconds(run_until_closed(sessions[0], 10s)), 3, 0.1);
}

TEST_F(FailureTest, RepeatedTimeoutsOfTheSameObjectLengthenTheNextOne) {
  for (int index = 0; index < 4; ++index) join_node();
  run_for(6s);
  for (const Duration expected_timeout : {270ms, 270ms, 540ms, 1'080ms, 2'160ms, 3'000ms}) {
    const SessionId owner = get_object(ObjectId{1}).session;
    nodes[owner] = {.is_heartbeating = false, .is_saving = false};
    EXPECT_NEAR(to_milliseconds(run_until_closed(owner, 5s)), to_milliseconds(expected_timeout),
                50);
    run_for(100ms);
  }
}

TEST_F(FailureTest, OnlyReceivingNodeIsTakenOverAtTheProgressTimeout) {
  report_receiving({sessions[0]}, 2'900ms);
  EXPECT_THAT(takeovers, IsEmpty());
  report_receiving({sessions[0]}, 200ms);
  EXPECT_EQ(takeovers.size(), 1U);
}

TEST_F(FailureTest, ReceivingNodeThatHasLostItsAreaButNotItsObjectsIsTakenOver) {
  proto::Record record;
  proto::PartitionMap& map = *record.mutable_change_map() = get_map();
  map.set_version(map.version() + 1);
  map.set_last_partition_id(map.last_partition_id() + 1);
  const SessionId former_owner{map.partitions(0).session()};
  map.mutable_partitions(0)->set_id(map.last_partition_id());
  map.mutable_partitions(0)->set_session(map.partitions(1).session());
  ASSERT_EQ(authority.apply(get_successor(authority.get_metadata().index), record).verdict,
            proto::VERDICT_ACCEPTED);

  // Without the planner, which would give it another area.
  FailureDetector detector(options, now);
  detector.update_sessions(authority.get_metadata());
  detector.handle_heartbeat(former_owner, {});
  const Instant start_time = now;
  while (!detector.get_sessions().at(former_owner).failure && now - start_time < 5s) {
    detector.handle_activity(former_owner, proto::BusyNotice::ACTIVITY_RECEIVING);
    now += detection_interval;
    detector.advance_time(now);
    std::ignore = detector.check_timeouts(authority.get_metadata());
  }
  EXPECT_NEAR(to_seconds(now - start_time), 3, 0.1);
}

TEST_F(FailureTest, NodesAreKeptWhileAllOfThemAreReceiving) {
  report_receiving({sessions[0], sessions[1], sessions[2]}, 10s);
  EXPECT_THAT(takeovers, IsEmpty());
}

TEST_F(FailureTest, ReceivingMajorityIsTakenOverWhileOneNodeKeepsUp) {
  report_receiving({sessions[0], sessions[1]}, 2'900ms);
  EXPECT_THAT(takeovers, IsEmpty());
  report_receiving({sessions[0], sessions[1]}, 1'300ms);  // The second timeout is 4 s.
  EXPECT_EQ(takeovers.size(), 2U);
  EXPECT_EQ(count_roots(sessions[2]), 3'000U);
}

TEST_F(FailureTest, NodeThatWaitsForTheLogIsKept) {
  nodes[sessions[0]].is_saving = false;
  coordinator->handle_record_proposed(sessions[0]);
  run_for(10s);
  EXPECT_THAT(takeovers, IsEmpty());
}

TEST_F(FailureTest, SimultaneousFailuresGrantEachObjectOnce) {
  const Epoch initial_epoch = get_object(ObjectId{1}).epoch;
  disconnect_node(sessions[0]);
  disconnect_node(sessions[1]);
  run_for(detection_interval);
  EXPECT_EQ(count_roots(sessions[2]), 3'000U);
  for (const Object& object : authority.get_store().get_elements()) {
    ASSERT_LE(object.epoch, get_successor(initial_epoch));
  }
}

TEST_F(FailureTest, ObjectsWaitForASuccessorAfterAllNodesFail) {
  for (const SessionId session : sessions) disconnect_node(session);
  run_for(5s);
  EXPECT_THAT(get_map().partitions(), IsEmpty());
  EXPECT_EQ(takeovers.size(), 3U);

  const SessionId successor = join_node();
  run_for(500ms);
  EXPECT_EQ(count_roots(successor), 3'000U);
  EXPECT_EQ(authority.get_metadata().sessions.size(), 1U);
}

TEST_F(FailureTest, DrainingNodeEndsAfterItsHandoffs) {
  nodes[sessions[0]] = {.is_saving = false, .is_draining = true};
  run_for(1s);
  EXPECT_EQ(count_partitions(sessions[0]), 0U);
  EXPECT_THAT(takeovers, IsEmpty());

  nodes[sessions[0]].is_saving = true;
  EXPECT_LT(run_until_closed(sessions[0], 5s), 1s);
  EXPECT_THAT(takeovers, ElementsAre(has_reason(proto::Takeover::REASON_DRAINED)));
}

TEST_F(FailureTest, DrainingNodesServeUntilASuccessorJoins) {
  for (auto& [session, node] : nodes) node.is_draining = true;
  run_for(20s);
  EXPECT_THAT(takeovers, IsEmpty());
  EXPECT_EQ(get_map().partitions_size(), 3);

  const SessionId successor = join_node();
  run_for(3s);
  EXPECT_EQ(count_roots(successor), 3'000U);
  EXPECT_THAT(takeovers, testing::Each(has_reason(proto::Takeover::REASON_DRAINED)));
  EXPECT_EQ(takeovers.size(), 3U);
}

TEST_F(FailureTest, PartitionCountIsBoundedOverRepeatedFailures) {
  std::mt19937_64 random{11};
  for (int index = 0; index < 5; ++index) join_node();
  for (int round = 0; round < 60; ++round) {
    disconnect_node(std::next(nodes.begin(), static_cast<int>(random() % nodes.size()))->first);
    run_for(std::chrono::seconds{random() % 14});
    join_node();
    run_for(2s);
    ASSERT_LE(get_map().partitions_size(), 3 * 8) << "round " << round;
    for (const auto& [session, node] : nodes) ASSERT_GT(count_partitions(session), 0U);
  }
}

}  // namespace
}  // namespace nimbara::coordinator
