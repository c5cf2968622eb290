// Goods whose sender and target both can't take them end in a recovery account.
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class MessageRecoveryTest : public ShardTest {
 protected:
  // Object 1 sends all its goods to 5, which refuses them.
  void send_refused_goods() {
    commit_batch(2,
                 {fmt::format("send_message {{ id: {} sender: 1 target: 5 amount: 100 items: 11 }}",
                              message_id)});
    consume_message(3, /*is_refused=*/true);
  }
  void consume_message(std::uint32_t session, bool is_refused) {
    commit_batch(session, {make_consumption(is_refused)});
    commit_proposals();
  }
  [[nodiscard]] std::string make_consumption(bool is_refused) const {
    return fmt::format("consume_message {{ id: {} is_refused: {} }}", message_id, is_refused);
  }

  // Object 1 sends payment_count payments of 1 to object 5.
  void send_payments() {
    std::vector operations{fmt::format("mint {{ object: 1 balance: {} }}", payment_count)};
    for (std::uint32_t counter = 1; counter <= payment_count; ++counter) {
      operations.push_back(fmt::format("send_message {{ id: {} sender: 1 target: 5 amount: 1 }}",
                                       make_id(2, counter)));
    }
    commit_batch(2, operations);
  }
  [[nodiscard]] std::size_t count_messages(std::uint64_t target) const {
    return authority.get_store().get_message_table().collect_queue(ObjectId{target}).size();
  }

  // Session 3 owns the objects without a pose.
  void expect_recovery(std::uint64_t expected_account) {
    commit_proposals();
    EXPECT_THAT(
        take_replies(east).back(),
        has_fields(fmt::format("message {{ target: {} is_recovered: true }}", expected_account)));
    consume_message(3, /*is_refused=*/false);
    authority = Authority(authority.take_snapshot().to_packed_proto());
    service.handle_state_replaced();
    EXPECT_EQ(get_object(11).holder, ObjectId{expected_account});
    const ConnectionId administrator = connect_peer(Role::administrator);
    send_text(administrator, "status_request {}");
    EXPECT_THAT(take_replies(administrator),
                ElementsAre(has_fields(fmt::format(
                    "status {{ recovery_accounts {{ id: {} balance: 100 item_count: 1 }} }}",
                    expected_account))));
  }

  static constexpr std::size_t payment_count = 1'100;
  static constexpr std::uint64_t first_account = 13;
  const std::uint64_t message_id = make_id(2, 1);
};

TEST_F(MessageRecoveryTest, RecoversAMessageWhoseSenderIsDeleted) {
  send_refused_goods();
  commit_batch(2, {"delete_object { object: 1 }"});
  expect_recovery(first_account);
}

TEST_F(MessageRecoveryTest, RecoversAMessageThatRulesVersion2LeftUndeliverable) {
  reload_with_rules_version(2);
  send_refused_goods();
  apply_batch(2, {"delete_object { object: 1 }"});
  reload_with_rules_version(2);
  change_term();
  send_text(east, "attach { session: 3 }");
  expect_recovery(first_account);
}

TEST_F(MessageRecoveryTest, OpensAnotherAccountWhenTheSenderAndTheFirstAccountAreFull) {
  send_refused_goods();
  consume_message(2, /*is_refused=*/true);
  consume_message(3, /*is_refused=*/true);
  expect_recovery(first_account + 1);
}

TEST_F(MessageRecoveryTest, RulesVersion2RejectsTheRefusalOfAReturnedMessage) {
  send_refused_goods();
  reload_with_rules_version(2);
  expect_rejection(make_batch(2, {make_consumption(/*is_refused=*/true)}),
                   proto::VERDICT_INVALID_OPERATION);
}

TEST_F(MessageRecoveryTest, ReturnsTheLongQueueOfADeletedRootInSlicesAcrossARestart) {
  send_payments();
  commit_batch(3, {"delete_object { object: 5 }"});
  ASSERT_EQ(count_messages(1), 0U);
  commit_record(proto::Record(log.proposals.at(0)));
  EXPECT_EQ(count_messages(1), 256U);

  authority = Authority(authority.take_snapshot().to_packed_proto());
  change_term();
  advance_time(0s);
  commit_proposals();

  EXPECT_EQ(count_messages(1), payment_count);
  EXPECT_THAT(authority.get_metadata().recovery_accounts, IsEmpty());
}

TEST_F(MessageRecoveryTest, RulesVersion2ReturnsALongQueueAtOnce) {
  send_payments();
  reload_with_rules_version(2);
  apply_batch(3, {"delete_object { object: 5 }"});
  EXPECT_EQ(count_messages(1), payment_count);
}

TEST_F(MessageRecoveryTest, DropsMessagesWithoutGoodsInSeveralRecords) {
  std::vector<std::string> operations;
  for (std::uint32_t counter = 1; counter <= 600; ++counter) {
    operations.push_back(
        fmt::format("send_message {{ id: {} sender: 2 target: 999 }}", make_id(2, counter)));
  }
  operations.emplace_back("delete_object { object: 2 }");
  commit_batch(2, operations);
  EXPECT_LT(log.proposals.at(0).recover_messages().messages_size(), 600);
  commit_proposals();
  EXPECT_THAT(authority.get_store().get_messages(), IsEmpty());
  EXPECT_THAT(authority.get_metadata().recovery_accounts, IsEmpty());
}

}  // namespace
}  // namespace nimbara::shard
