#include <random>

#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {
namespace {

class MessageTest : public AuthorityTest {
 protected:
  ApplyResult send_to(std::uint64_t target) {
    return apply_batch(
        2, {fmt::format("send_message {{ id: {} sender: 1 target: {} amount: 40 items: 11 }}",
                        message_id, target)});
  }
  std::string make_consume(bool is_refused) {
    return fmt::format("consume_message {{ id: {} is_refused: {} }}", message_id, is_refused);
  }
  void expect_return_to_sender() {
    EXPECT_EQ(apply_batch(2, {make_consume(false)}).verdict, proto::VERDICT_ACCEPTED);
    EXPECT_EQ(get_object(1).data->balance(), 100);
    EXPECT_EQ(get_object(11).holder, ObjectId{1});
  }
  const std::uint64_t message_id = make_id(2, 1);
};

TEST_F(MessageTest, CarriesMoneyAndNestedItemsExactlyOnceThroughACheckpoint) {
  EXPECT_THAT(send_to(5).deliverable_messages, testing::ElementsAre(MessageId{message_id}));
  EXPECT_EQ(authority.get_store().find(ObjectId{12}), nullptr);
  authority = Authority(authority.take_snapshot().to_proto());

  apply_batch(3, {make_consume(false)});
  EXPECT_EQ(get_object(1).data->balance(), 60);
  EXPECT_EQ(get_object(5).data->balance(), 47);
  EXPECT_EQ(get_object(11).holder, ObjectId{5});
  EXPECT_EQ(get_object(12).holder, ObjectId{11});
  expect_rejection(make_batch(3, {make_consume(false)}), proto::VERDICT_INVALID_OPERATION);
}

TEST_F(MessageTest, ReceivingBatchMustFollowTheSendingTick) {
  send_to(5);
  --tick;
  expect_rejection(make_batch(3, {make_consume(false)}), proto::VERDICT_STALE_TICK);
}

TEST_F(MessageTest, OnlyTheTargetsOwnerConsumes) {
  send_to(5);
  expect_rejection(make_batch(2, {make_consume(false)}), proto::VERDICT_STALE_EPOCH);
}

TEST_F(MessageTest, ReturnsAfterARefusal) {
  send_to(5);
  apply_batch(3, {make_consume(true)});
  expect_return_to_sender();
}

TEST_F(MessageTest, ReturnsFromAnUnknownTarget) {
  send_to(999);
  expect_return_to_sender();
}

TEST_F(MessageTest, ReturnsWhenTheTargetIsDeleted) {
  send_to(5);
  EXPECT_EQ(apply_batch(3, {"delete_object { object: 5 }"}).deliverable_messages.size(), 1U);
  expect_return_to_sender();
}

std::pair<std::int64_t, std::int64_t> sum_amounts(const proto::ShardState& state) {
  std::int64_t balance = 0;
  std::int64_t quantity = 0;
  const auto add_objects = [&](const auto& objects) {
    for (const proto::Object& object : objects) {
      balance += object.data().balance();
      quantity += object.data().quantity();
    }
  };
  add_objects(state.objects());
  for (const proto::Message& message : state.messages()) {
    balance += message.amount();
    add_objects(message.items());
  }
  return {balance, quantity};
}

// Most random operations are invalid, which exercises the undo log.
TEST_F(AuthorityTest, RandomBatchesConserveAmountsAndSurviveCheckpoints) {
  std::mt19937_64 random(7);
  const std::vector<int> ids{1, 2, 3, 4, 11, 12};
  const auto draw_id = [&] { return ids[random() % ids.size()]; };
  std::uint32_t counter = 0;
  const auto draw_operation = [&]() -> std::string {
    const int first = draw_id();
    const int second = draw_id();
    const std::uint64_t item = 11 + random() % 2;
    const auto& messages = authority.get_store().get_messages();
    switch (random() % 6) {
      case 0:
        return fmt::format("transfer {{ source: {} destination: {} balance: 9 }}", first, second);
      case 1:
        return fmt::format("move_item {{ item: {} source: {} destination: {} }}", item, first,
                           second);
      case 2:
        return fmt::format("link {{ first: {} second: {} }}", first, second);
      case 3:
        return fmt::format("unlink {{ first: {} second: {} }}", first, second);
      case 4:
        return fmt::format("send_message {{ id: {} sender: {} target: {} amount: 3 items: {} }}",
                           make_id(2, ++counter), first, second, item);
      default:
        return fmt::format("consume_message {{ id: {} is_refused: {} }}",
                           messages.empty() ? 0 : to_number(messages.begin()->first), item == 11);
    }
  };
  // As the leader and staff would, so that the goods stay in circulation.
  std::uint32_t staff_counter = 0;
  const auto recover_message = [&](MessageId id) {
    const std::uint64_t item = authority.get_store().get_messages().at(id)->items(0).id();
    apply_text(fmt::format("recover_messages {{ messages: {} new_account {{}} }}", to_number(id)));
    const std::uint64_t account = to_number(authority.get_metadata().recovery_accounts.back());
    apply_text(fmt::format("wake {{ object: {} }}", account));
    return apply_batch(
               3, {fmt::format("consume_message {{ id: {} }}", to_number(id)),
                   fmt::format("send_message {{ id: {} sender: {} target: 1 amount: 3 items: {} }}",
                               make_id(3, ++staff_counter), account, item)})
        .verdict;
  };
  const auto expected_amounts = sum_amounts(authority.take_snapshot().to_proto());
  int accepted_count = 0;
  for (int round = 0; round < 5000; ++round) {
    const proto::ShardState state_before = authority.take_snapshot().to_proto();
    const std::string world_before = describe_world();
    const proto::Record record = make_batch(2, {draw_operation(), draw_operation()});
    if (apply_record(record).verdict != proto::VERDICT_ACCEPTED) {
      ASSERT_EQ(describe_world(), world_before) << record.DebugString();
      authority = Authority(state_before);
      continue;
    }
    ++accepted_count;
    const proto::ShardState state = authority.take_snapshot().to_proto();
    ASSERT_EQ(sum_amounts(state), expected_amounts) << record.DebugString();
    Authority restored(state_before);
    restored.apply(authority.get_metadata().index, record);
    ASSERT_EQ(restored.take_snapshot().to_proto().DebugString(), state.DebugString());
    for (const auto& queued : authority.get_store().get_message_table().collect_queue({})) {
      ASSERT_EQ(recover_message(queued.id), proto::VERDICT_ACCEPTED);
      apply_batch(2, {fmt::format("consume_message {{ id: {} }}", make_id(3, staff_counter))});
    }
  }
  EXPECT_GT(accepted_count, 100);
}

}  // namespace
}  // namespace nimbara
