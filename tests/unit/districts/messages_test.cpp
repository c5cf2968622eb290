// Message backlogs and undeliverable goods, with senders and targets in different districts.
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr const char* source = R"(
  nimbara.define_action('send_by_escrow', function(actor, recipient)
    local escrow = nimbara.create_object('container', {position = actor.position})
    nimbara.transfer_money(actor, escrow, 30)
    nimbara.transfer_item(actor.items[1], actor, escrow)
    nimbara.send_message(escrow, recipient, 'parcel', {money = 30, items = escrow.items})
    nimbara.delete_object(escrow)
  end)
  nimbara.on_message('parcel', function() nimbara.refuse() end)
  nimbara.on_message_return('parcel', function(holder) nimbara.delete_object(holder) end)

  nimbara.define_action('flood', function(actor, recipient)
    for _ = 1, 20 do
      nimbara.send_message(actor, recipient, 'note', {arguments = string.rep('x', 8000)})
    end
  end)
  nimbara.define_action('pay_and_leave', function(actor)
    nimbara.mint_money(actor, 1100)
    for _ = 1, 1100 do nimbara.send_message(actor, actor, 'coin', {money = 1}) end
    nimbara.teleport(actor, {x = 500, y = 1500})
  end)
  nimbara.define_action('start_echo', function(actor) nimbara.send_message(actor, actor, 'echo') end)
  nimbara.on_message('echo', function(relay)
    for _ = 1, 2 do
      nimbara.send_message(relay, relay, 'echo', {arguments = string.rep('x', 8000)})
    end
  end))";

constexpr std::size_t sender_limit = 150'000;

class DistrictMessagesTest : public testing::Test, protected DistrictCity {
 protected:
  DistrictMessagesTest() {
    set_content(script::make_content(source));
    start_city();
    for (Replica& replica : replicas) {
      replica.options.service.growth.max_sender_byte_count = sender_limit;
    }
    for (const std::uint32_t shard : {1, 2}) {
      stop_shard(shard);
      restart_shard(shard);
    }
    cluster.run_for(2s);
  }
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  std::uint32_t run_script(ObjectId actor, const std::string& name) {
    const std::string argument = fmt::format("object: {}", to_number(recipient_));
    return run_action(actor, {}, script::make_script_action(name, {}, argument).ShortDebugString());
  }
  std::size_t get_backlog_byte_count(std::uint32_t shard) {
    return find_authority(shard)
        ->get_store()
        .get_message_table()
        .get_usage()
        .get_total_byte_count();
  }
  void expect_only_sender_to_be_refused() {
    EXPECT_EQ(run_script(sender_, "flood"), proto::RESULT_OK);
    cluster.run_for(500ms);
    EXPECT_EQ(run_script(sender_, "flood"), proto::RESULT_LIMIT_EXCEEDED);
    EXPECT_EQ(run_script(bystander_, "flood"), proto::RESULT_OK);
  }
  void expect_backlog_to_drain() {
    wait_until([&] { return are_outboxes_empty() && get_backlog_byte_count(2) == 0; });
    cluster.run_for(1500ms);
    EXPECT_EQ(run_script(sender_, "flood"), proto::RESULT_OK);
  }

  ObjectId sender_ = add_character(1, make_pose(1'500, 500));
  ObjectId bystander_ = add_character(1, make_pose(1'500, 500));
  ObjectId recipient_ = add_character(2, make_pose(500, 1'500));
  ObjectId item_ = add_item(sender_);
};

TEST_F(DistrictMessagesTest, StaffReturnTheGoodsOfADeletedEscrow) {
  const CityInventory expected_inventory = count_inventory();
  ASSERT_EQ(run_script(sender_, "send_by_escrow"), proto::RESULT_OK);
  cluster.run_for(4s);
  const ObjectId account = find_authority(1)->get_metadata().recovery_accounts.at(0);
  EXPECT_EQ(find_object(account)->data->balance(), 30);

  EXPECT_EQ(run_action(recipient_, account,
                       fmt::format("staff {{ staff_name: 'a' reason: 'b' "
                                   "restore {{ recipient: {} item: {} quantity: 1 amount: 30 }} }}",
                                   to_number(sender_), to_number(item_))),
            proto::RESULT_OK);
  wait_until([&] { return find_object(sender_)->data->balance() == 100; });
  EXPECT_EQ(find_object(item_)->holder, sender_);
  EXPECT_EQ(count_inventory().balance, expected_inventory.balance);
}

TEST_F(DistrictMessagesTest, MessagesInTheOutboxCountAgainstTheirSender) {
  stop_shard(2);
  expect_only_sender_to_be_refused();
  restart_shard(2);
  expect_backlog_to_drain();
}

TEST_F(DistrictMessagesTest, MessagesThatWaitInAnotherShardCountAgainstTheirSender) {
  nodes[2]->kill();
  expect_only_sender_to_be_refused();
  nodes[2]->restart();
  expect_backlog_to_drain();
}

TEST_F(DistrictMessagesTest, LongQueueFollowsItsSealedTargetInSlices) {
  std::size_t max_forwarded_count = 0;
  observe_record = [&](const auto&, const auto&, const ApplyResult& result) {
    max_forwarded_count = std::max(max_forwarded_count, result.forwarded_messages.size());
  };
  ASSERT_EQ(run_script(sender_, "pay_and_leave"), proto::RESULT_OK);
  wait_until([&] { return are_outboxes_empty(); });
  EXPECT_EQ(find_object(sender_)->data->balance(), 1'200);
  EXPECT_EQ(max_forwarded_count, 256U);
}

TEST_F(DistrictMessagesTest, HandlerThatDoublesItsMessagesStaysNearTheLimit) {
  ASSERT_EQ(run_script(sender_, "start_echo"), proto::RESULT_OK);
  wait_until([&] { return get_backlog_byte_count(1) >= sender_limit; });
  EXPECT_FALSE(cluster.run_until([&] { return get_backlog_byte_count(1) > 3 * sender_limit; }, 2s));
}

}  // namespace
}  // namespace nimbara
