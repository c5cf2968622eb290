// What holds between a replica's stages when one of them runs later than the others.
#include "log/stage/stage_link.h"
#include "protocol/codec/packed_moves.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The relay has a route for character 2, and `gateway` follows it.
class StagesTest : public ShardTest {
 protected:
  StagesTest() {
    send_text(gateway, action_text);
    send_text(gateway, "subscribe { request: 1 is_reset: true added { holder: 2 } }");
    environment.sent_messages.clear();
  }

  // The apply thread does not run.
  void deliver_to_relay(ConnectionId connection, const std::string& text) {
    ASSERT_TRUE(environment.deliver_to_stage(
        connection, parse_text<proto::ToReplica>(text).SerializeAsString()));
    environment.poll_stage("relay");
  }

  void commit_mint() { commit_batch(2, {"mint { object: 2 balance: 1 }"}); }

  void run_with_heartbeats(Duration duration) {
    for (Duration time{}; time < duration; time += log_timing.stage_check_interval) {
      for (const ConnectionId node : {west, east}) send_text(node, "heartbeat {}");
      advance_time(log_timing.stage_check_interval);
    }
  }

  static constexpr const char* action_text = "inputs { inputs { character: 2 action {} } }";
};

TEST_F(StagesTest, InputWithARouteDoesNotWaitForApply) {
  deliver_to_relay(gateway, action_text);
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields(action_text)));
}

TEST_F(StagesTest, LoginWaitsForApplyAlthoughItHasARoute) {
  deliver_to_relay(gateway, "inputs { inputs { character: 2 login {} } }");
  EXPECT_THAT(take_replies(west), IsEmpty());
  poll_service();
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields("inputs { inputs { login {} } }")));
}

TEST_F(StagesTest, InputBeforeTheHelloIsRefusedAndNotRelayed) {
  const ConnectionId connection = environment.add_connection();
  service.handle_connect(connection, {Role::gateway, ""});
  poll_service();
  deliver_to_relay(connection, action_text);
  expect_refusal(connection, "must be a PeerHello");
  EXPECT_THAT(take_replies(west), IsEmpty());
}

TEST_F(StagesTest, RouteAndWaitingMovesFollowTheGrant) {
  proto::ToReplica message;
  append_packed_move(ObjectId{2}, 1, {}, *message.mutable_inputs()->mutable_moves());
  send_message(gateway, message);
  commit_handoff(2, /*destination=*/2);
  deliver_to_relay(gateway, action_text);
  const std::vector<proto::FromReplica> replies = take_replies(east);
  ASSERT_THAT(replies, ElementsAre(has_fields("grant {}"), has_fields(action_text)));
  EXPECT_EQ(replies[1].inputs().moves(), message.inputs().moves());
}

TEST_F(StagesTest, RouteEndsWhenItsCharacterBecomesDormant) {
  commit_batch(2, {"update { object: 2 layers: 0 }"});
  commit_handoff(2, /*destination=*/0);
  take_replies(west);
  send_text(gateway, action_text);
  EXPECT_THAT(take_replies(west), IsEmpty());
}

TEST_F(StagesTest, ProbeAndLocateReplyFollowTheUpdatesOfALateFeed) {
  environment.set_stage_paused("feed", true);
  commit_mint();
  send_text(gateway, "subscribe { request: 2 }");
  send_text(gateway, "locate_request { object: 2 }");
  EXPECT_THAT(take_replies(gateway), IsEmpty());
  environment.set_stage_paused("feed", false);
  poll_service();
  EXPECT_THAT(take_replies(gateway),
              ElementsAre(has_fields("feed_update { request: 1 upserts { id: 2 } }"),
                          has_fields("feed_update { request: 2 }"), has_fields("locate_reply {}")));
}

TEST_F(StagesTest, FeedIsSilentWhileApplyDoesNotRun) {
  deliver_to_relay(gateway, "subscribe { request: 2 }");
  for (int slot = 0; slot < 4; ++slot) {
    environment.now += 50ms;
    environment.poll_stage("feed");
  }
  EXPECT_THAT(take_replies(gateway), IsEmpty());
}

TEST_F(StagesTest, NoLeaderStatusPassesTheUpdatesOfTheFormerLeadership) {
  environment.set_stage_paused("feed", true);
  commit_mint();
  service.handle_leadership({get_successor(term), /*is_leader=*/true});
  poll_service();
  EXPECT_THAT(take_replies(gateway), IsEmpty());
  environment.set_stage_paused("feed", false);
  poll_service();
  const std::vector<proto::FromReplica> replies = take_replies(gateway);
  ASSERT_THAT(replies, ElementsAre(has_fields("feed_update {}"), has_fields("leader_status {}"),
                                   has_fields("leader_status { is_leader: true }")));
  EXPECT_FALSE(replies[1].leader_status().is_leader());
}

TEST_F(StagesTest, LeaderStopsServingWhileTheMailboxOfAHungStageIsFull) {
  environment.set_stage_paused("relay", true);
  auto message = parse_text<proto::ToReplica>(action_text);
  message.mutable_inputs()->mutable_inputs(0)->mutable_action()->set_action(
      std::string(max_mailbox_byte_count / 16, 'x'));
  for (int count = 0; count < 15; ++count) send_message(east, message);
  run_with_heartbeats(2 * log_timing.blocked_stage_timeout);
  EXPECT_EQ(service.find_stalled_stage(), "input relay");
  EXPECT_THAT(take_replies(gateway), testing::Each(has_fields("feed_update {}")));

  send_message(east, message);
  poll_service();
  take_replies(west);
  send_text(west, "heartbeat {}");
  EXPECT_THAT(take_replies(west), IsEmpty());
  environment.set_stage_paused("relay", false);
  poll_service();
  EXPECT_EQ(service.find_stalled_stage(), std::nullopt);
  EXPECT_TRUE(take_replies(gateway).back().leader_status().is_leader());
}

}  // namespace
}  // namespace nimbara::shard
