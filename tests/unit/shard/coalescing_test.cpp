// The messages and proposals that the leader combines.
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Slot 10 has just started.
class CoalescingTest : public ShardTest {
 protected:
  CoalescingTest() { advance_time(500ms); }

  proto::ToReplica make_step(std::uint32_t session, std::uint64_t slot,
                             proto::BatchType type = proto::BATCH_STEP) {
    proto::ToReplica message;
    *message.mutable_session_record() = make_batch(session, {}).session_record();
    proto::BatchHeader& header =
        *message.mutable_session_record()->mutable_batch()->mutable_header();
    header.set_slot(slot);
    header.set_type(type);
    return message;
  }
  void commit_step(std::uint64_t slot) {
    send_message(west, make_step(2, slot));
    advance_time(1ms);
    commit_proposals();
  }
};

TEST_F(CoalescingTest, StepWaitsForTheOtherPartitions) {
  send_message(west, make_step(2, 10));
  EXPECT_THAT(log.proposals, IsEmpty());
  send_message(east, make_step(3, 10));
  ASSERT_THAT(log.proposals, SizeIs(2));
  EXPECT_EQ(log.proposals.front().session_record().session(), 2U);
}

TEST_F(CoalescingTest, LatePartitionDelaysOthersBrieflyAndDoesNotWaitItself) {
  send_message(west, make_step(2, 10));
  EXPECT_EQ(service.poll(), environment.now + 1ms);
  advance_time(1ms);
  EXPECT_THAT(log.proposals, SizeIs(1));
  send_message(east, make_step(3, 9));
  EXPECT_THAT(log.proposals, SizeIs(2));
}

TEST_F(CoalescingTest, OtherRecordEndsTheWaitOfEarlyStepsAndFollowsThem) {
  send_message(west, make_step(2, 11, proto::BATCH_EARLY_STEP));
  EXPECT_THAT(log.proposals, IsEmpty());
  send_text(west, "session_record { session: 2 sequence: 2 handoff {} }");
  ASSERT_THAT(log.proposals, SizeIs(2));
  EXPECT_TRUE(log.proposals.back().session_record().has_handoff());
}

TEST_F(CoalescingTest, RecordInSeveralFieldsIsProposedAsItWasChecked) {
  service.handle_message(
      west, parse_text<proto::ToReplica>("session_record { session: 3 sequence: 1 }")
                    .SerializeAsString() +
                parse_text<proto::ToReplica>("session_record { session: 2 }").SerializeAsString());
  ASSERT_THAT(log.proposals, SizeIs(1));
  EXPECT_EQ(log.proposals.front().session_record().ShortDebugString(), "session: 2 sequence: 1");
}

TEST_F(CoalescingTest, HeartbeatReplyReportsAStepThatIsOnTime) {
  commit_step(10);
  EXPECT_THAT(take_replies(west), IsEmpty());
  send_text(west, "heartbeat {}");
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields("heartbeat_reply { saved_sequence: 1 }")));
}

TEST_F(CoalescingTest, LateStepIsReportedAtOnce) {
  commit_step(8);
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields("saved { sequence: 1 }")));
}

TEST_F(CoalescingTest, SavedPrecedesAMessage) {
  commit_step(10);
  commit_batch(3, {fmt::format("send_message {{ id: {} sender: 5 target: 1 }}", make_id(3, 1))});
  EXPECT_THAT(take_replies(west),
              ElementsAre(has_fields("saved { sequence: 1 }"), has_fields("message {}")));
}

TEST_F(CoalescingTest, GatewayGetsTheDeadlinesOfTheNearestAndTheFarthestNode) {
  send_text(east, "heartbeat { round_trip_us: 20000 }");
  advance_time(7ms);
  send_text(gateway, "inputs { send_time_ns: 1030000000 }");
  EXPECT_THAT(take_replies(gateway),
              ElementsAre(has_fields("move_deadline { deadline_ns: 23000000 step_ns: 50000000 }"),
                          has_fields("move_deadline { deadline_ns: 13000000 }")));
}

}  // namespace
}  // namespace nimbara::shard
