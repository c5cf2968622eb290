#include "game/actions/chat.h"

#include "tests/unit/game/roleplay_fixture.h"

namespace nimbara::game {
namespace {

class ChatTest : public RoleplayFixture {
 protected:
  proto::ResultCode send_text(const std::string& text, const std::string& channel = "") {
    proto::Action action;
    action.mutable_chat()->set_text(text);
    action.mutable_chat()->set_channel(channel);
    return run_as(alice, action);
  }
};

TEST_F(ChatTest, LocalChatIsAnAreaEvent) {
  ASSERT_EQ(send_text("/me grüßt <b>"), proto::RESULT_OK);
  EXPECT_EQ(get_event_field("text").text(), "grüßt <b>");
  EXPECT_TRUE(get_event_field("is_emote").boolean());
  EXPECT_EQ(from_proto(events_[0].area().center()), store_.get(alice).pose.position);
  EXPECT_EQ(to_meters(events_[0].area().radius()), 20);
  ASSERT_EQ(send_text("/mean"), proto::RESULT_OK);
  EXPECT_FALSE(get_event_field("is_emote").boolean());
}

TEST_F(ChatTest, ReplyReachesOnlyTheSenderOfAPendingOffer) {
  const std::string reply = "chat { text: 'No, thanks' }";
  EXPECT_EQ(run_as(alice, bob, reply), proto::RESULT_NO_SUCH_OFFER);
  ASSERT_EQ(run_as(bob, alice, "offer_trade { requested_cash: 1 }"), proto::RESULT_OK);
  ASSERT_EQ(run_as(alice, bob, reply), proto::RESULT_OK);
  EXPECT_EQ(ObjectId{events_[0].character()}, bob);
  EXPECT_FALSE(events_[0].has_area());
  EXPECT_EQ(run_as(bob, alice, reply), proto::RESULT_NO_SUCH_OFFER);
  EXPECT_EQ(run_as(alice, bob, "chat { text: 'a' channel: 'police' }"), proto::RESULT_MALFORMED);
  world_time_ += trade_offer_timeout;
  EXPECT_EQ(run_as(alice, bob, reply), proto::RESULT_NO_SUCH_OFFER);
}

TEST_F(ChatTest, RefusesBadText) {
  for (const char* text : {"", "  ", "/me ", "a\nb", "\x1b[2J", "\xc2\x9b"}) {
    EXPECT_EQ(send_text(text), proto::RESULT_MALFORMED) << text;
  }
  for (const char* text : {"\xff", "\xc3", "\xc0\xaf", "\xed\xa0\x80"}) {
    EXPECT_THROW(require_text(text, 10), Refusal);
  }
  EXPECT_EQ(send_text(std::string(513, 'x')), proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_TRUE(events_.empty());
  EXPECT_EQ(send_text(std::string(512, 'x')), proto::RESULT_OK);
}

TEST_F(ChatTest, RefusesTextOfOnlyUnicodeSpaces) {
  for (const char* text : {"\u3000", "\u00A0 \u2003", "/me \u3000", "\u200B", "\uFEFF\u3164"})
    EXPECT_EQ(send_text(text), proto::RESULT_MALFORMED) << text;
  EXPECT_EQ(send_text("\u3000\u3042"), proto::RESULT_OK);
}

TEST_F(ChatTest, RateLimitHasABurstAndSurvivesAClockThatResumesEarlier) {
  world_time_ = 1h;
  for (int count = 0; count < chat_burst_count; ++count)
    EXPECT_EQ(send_text("a"), proto::RESULT_OK);
  EXPECT_EQ(send_text("a"), proto::RESULT_RATE_LIMITED);
  world_time_ += chat_interval;
  EXPECT_EQ(send_text("a"), proto::RESULT_OK);
  EXPECT_EQ(send_text("a"), proto::RESULT_RATE_LIMITED);
  world_time_ -= 10min;
  EXPECT_EQ(send_text("a"), proto::RESULT_OK);
}

TEST_F(ChatTest, OnlyMembersSpeakAndOnlyOpenChannelsAdmitPlayers) {
  for (const std::string name : {"police", "undefined", "*"}) {
    EXPECT_EQ(run_as(alice, {}, "join_channel { name: '" + name + "' }"),
              proto::RESULT_NOT_PERMITTED);
    EXPECT_EQ(send_text("a", name), proto::RESULT_NOT_A_MEMBER);
  }
  EXPECT_EQ(run_as(alice, {}, "join_channel { name: 'radio' }"), proto::RESULT_OK);
  EXPECT_EQ(send_text("a", "radio"), proto::RESULT_OK);
  EXPECT_EQ(events_[0].channel(), "radio");
  EXPECT_EQ(run_as(alice, {}, "leave_channel { name: 'radio' }"), proto::RESULT_OK);
  EXPECT_EQ(send_text("a", "radio"), proto::RESULT_NOT_A_MEMBER);
}

TEST_F(ChatTest, RecordsEachChangeOfMembershipWithItsPositionAndPreviousVersion) {
  Transaction transaction = begin_transaction(alice);
  const std::vector<std::uint64_t> barrier_indexes{7, 9};
  transaction.set_barrier_indexes(barrier_indexes);
  for (const auto& [channel, is_member] :
       {std::pair{"b", true}, {"b", true}, {"a", true}, {"a", false}, {"a", true}}) {
    transaction.emit_event({});
    set_channel_membership(transaction, alice, channel, is_member);
  }
  const Transaction::Savepoint savepoint = transaction.get_savepoint();
  set_channel_membership(transaction, alice, "undone", /*is_member=*/true);
  transaction.roll_back(savepoint);

  std::vector<std::uint32_t> event_counts;
  std::uint64_t number = 0;
  for (const proto::MembershipChange& change : transaction.get_record().membership_changes()) {
    event_counts.push_back(change.event_count());
    EXPECT_EQ(change.previous_version().number(), number);
    EXPECT_GT(change.version().number(), std::exchange(number, change.version().number()));
  }
  EXPECT_THAT(event_counts, testing::ElementsAre(0, 0, 4, 5));
  const proto::ControllerState state = get_controller_state(*store_.get(alice).data);
  EXPECT_THAT(state.channels(), testing::ElementsAre("a", "b"));
  EXPECT_EQ(state.membership_version().number(), number);
  EXPECT_THAT(state.membership_version().barrier_indexes(), testing::ElementsAre(7, 9));
}

TEST_F(ChatTest, LimitsMembershipsAndEventSizes) {
  Transaction transaction = begin_transaction(alice);
  for (std::size_t count = 0; count < max_membership_count; ++count) {
    set_channel_membership(transaction, alice, std::to_string(count), /*is_member=*/true);
  }
  EXPECT_TRUE(is_channel_member(store_.get(alice), "10"));
  EXPECT_THROW(set_channel_membership(transaction, alice, "more", /*is_member=*/true), Refusal);
  proto::Event event;
  event.set_payload(std::string(16'385, 'x'));
  EXPECT_THROW(transaction.emit_event(event), Refusal);
}

}  // namespace
}  // namespace nimbara::game
