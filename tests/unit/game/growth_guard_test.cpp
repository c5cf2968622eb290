#include "game/actions/loans.h"
#include "game/actions/messages.h"
#include "protocol/peer.pb.h"
#include "tests/unit/game/rules_fixture.h"

namespace nimbara::game {
namespace {

using proto::RESULT_LIMIT_EXCEEDED;
using proto::RESULT_OK;

class GrowthGuardTest : public RulesFixture {
 protected:
  // Adds an item to `holder` that leaves its root `free_byte_count` bytes of room.
  void fill_root(ObjectId holder, std::size_t free_byte_count = 0) {
    proto::Object item;
    item.set_id(++last_id_);
    item.set_holder(to_number(holder));
    const ObjectId root = store_.get_root(store_.get(holder)).id;
    item.mutable_data()->mutable_server_state()->resize(
        max_root_byte_count - measure_with_contents(store_, root) -
        estimate_byte_count(item.data()) - free_byte_count);
    add_object(item);
  }

  proto::ResultCode attempt_rule(const std::function<void(Transaction&)>& rule) {
    Transaction transaction = begin_transaction(alice);
    transaction.set_restrictions(restrictions_);
    const proto::ResultCode code = transaction.try_apply_rule([&] { rule(transaction); });
    writer_.last_counter = transaction.get_editor().get_last_counter();
    return code;
  }
  proto::ResultCode create_items(ObjectId holder, int count) {
    return attempt_rule([&](Transaction& transaction) {
      while (count-- > 0) transaction.create_object(make_item({}, holder, 0));
    });
  }
  proto::ResultCode set_name_size(ObjectId id, std::size_t byte_count) {
    proto::PublicState state;
    state.set_name(std::string(byte_count, 'x'));
    return attempt_rule([&](Transaction& transaction) { transaction.set_state(id, state); });
  }
  proto::ResultCode send_payload(ObjectId sender, const proto::MessagePayload& payload = {}) {
    return attempt_rule(
        [&](Transaction& transaction) { transaction.send_message(sender, carol, 0, {}, payload); });
  }

  // Offers alice a message from bob with one item that would fill a root alone. Returns the
  // message's next target, or nothing if she has accepted it.
  std::optional<ObjectId> deliver_large_item(bool is_returned, bool is_recovered) {
    auto message = std::make_shared<proto::Message>();
    message->set_id(++last_id_);
    message->set_sender(to_number(bob));
    message->set_target(to_number(alice));
    message->set_is_returned(is_returned);
    message->set_is_recovered(is_recovered);
    proto::Object& item = *message->add_items() = make_item(ObjectId{++last_id_}, {}, 0);
    item.mutable_data()->mutable_server_state()->resize(max_root_byte_count);
    store_.put_message(message);
    const MessageId id{message->id()};
    EXPECT_EQ(attempt_rule([&](Transaction& transaction) { receive_message(transaction, id); }),
              RESULT_OK);
    if (!store_.get_messages().contains(id)) return std::nullopt;
    return ObjectId{store_.get_messages().at(id)->target()};
  }

  proto::GrowthRestrictions restrictions_;
  std::uint64_t last_id_ = 100;
};

TEST_F(GrowthGuardTest, FullRootTakesNothingMoreButCanBeEmptied) {
  fill_root(alice_item);
  EXPECT_EQ(run_as(bob, alice, "give { item: 11 }"), RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(create_items(alice_item, 1), RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(set_name_size(alice_item, 100), RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(set_name_size(alice, 100), RESULT_OK);
  EXPECT_EQ(run_as(alice, car, "mount {}"), RESULT_OK);
  EXPECT_EQ(
      attempt_rule([](Transaction& transaction) { transaction.delete_with_contents(alice_item); }),
      RESULT_OK);
  EXPECT_EQ(run_as(bob, alice, "give { item: 11 }"), RESULT_OK);
}

TEST_F(GrowthGuardTest, CountsEveryOperationOfATransaction) {
  fill_root(chest, 2 * estimate_byte_count(make_item({}, chest, 0).data()));
  EXPECT_EQ(create_items(chest, 3), RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(create_items(chest, 2), RESULT_OK);
}

TEST_F(GrowthGuardTest, FullGroupTakesNoMemberOrItem) {
  const auto link_to_carol = [&](ObjectId id) {
    return attempt_rule([&](Transaction& transaction) { transaction.link_objects(carol, id); });
  };
  for (const ObjectId id : {alice, bob, car, truck}) {
    ASSERT_EQ(link_to_carol(id), RESULT_OK);
    fill_root(id);
  }
  EXPECT_EQ(link_to_carol(chest), RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(create_items(carol, 1), RESULT_LIMIT_EXCEEDED);
}

TEST_F(GrowthGuardTest, PendingLinkCompletesAfterOwnStateHasFilledItsGroup) {
  for (const ObjectId id : {alice, bob, car, truck}) fill_root(id, 10);
  const auto link_and_rename = [](Transaction& transaction) {
    for (const ObjectId id : {bob, car, truck}) transaction.link_objects(alice, id);
    proto::PublicState state;
    state.set_name(std::string(100, 'x'));
    transaction.set_state(alice, state);
    defer_links(transaction, [](ObjectId id) { return MessageId{id == truck ? 1U : 0U}; });
  };
  ASSERT_EQ(attempt_rule(link_and_rename), RESULT_OK);

  EXPECT_EQ(attempt_rule([](Transaction& transaction) { complete_link(transaction, truck); }),
            RESULT_OK);
  EXPECT_FALSE(has_pending_links(*store_.get(alice).data));
}

TEST_F(GrowthGuardTest, MessageThatDoesNotFitMovesOnUntilAnEmptyRecoveryAccountTakesIt) {
  EXPECT_EQ(deliver_large_item(/*is_returned=*/false, /*is_recovered=*/false), bob);
  EXPECT_EQ(deliver_large_item(/*is_returned=*/true, /*is_recovered=*/false), ObjectId{});
  EXPECT_EQ(deliver_large_item(/*is_returned=*/true, /*is_recovered=*/true), ObjectId{});
  store_.erase(alice_item);
  EXPECT_EQ(deliver_large_item(/*is_returned=*/true, /*is_recovered=*/true), std::nullopt);
}

TEST_F(GrowthGuardTest, FullShardRefusesOnlyGrowth) {
  restrictions_.set_is_state_full(true);
  EXPECT_EQ(create_items(chest, 1), RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(set_name_size(chest_item, 100), RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(set_name_size(chest, 5'000), RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(set_name_size(chest, 100), RESULT_OK);
  EXPECT_EQ(send_payload(alice), RESULT_OK);
  EXPECT_EQ(
      attempt_rule([](Transaction& transaction) { transaction.move_item(bob_item, bob, alice); }),
      RESULT_OK);
}

TEST_F(GrowthGuardTest, FullShardKeepsFailedCallsAndTimers) {
  restrictions_.set_is_state_full(true);
  proto::ServerState state;
  const auto save_state = [&](ObjectId id) {
    return attempt_rule([&](Transaction& transaction) { transaction.set_state(id, state); });
  };
  state.mutable_script()->add_failed_calls()->set_name(std::string(2'000, 'x'));
  EXPECT_EQ(save_state(chest), RESULT_OK);
  EXPECT_EQ(save_state(chest_item), RESULT_OK);
  state.mutable_script()->add_timers()->set_name(std::string(2'000, 'x'));
  EXPECT_EQ(save_state(chest), RESULT_LIMIT_EXCEEDED);
  state.mutable_script()->mutable_timers(0)->set_error_count(1);
  EXPECT_EQ(save_state(chest), RESULT_OK);
}

TEST_F(GrowthGuardTest, SmallChangesOfATimerShareOneAllowanceInAFullShard) {
  restrictions_.set_is_state_full(true);
  const auto run_timer = [&](std::size_t field_byte_count, bool sets_timer) {
    proto::ServerState state;
    state.add_fields()->mutable_value()->set_text(std::string(field_byte_count, 'x'));
    if (sets_timer) state.mutable_script()->add_timers()->set_name(std::string(60, 'x'));
    return attempt_rule([&](Transaction& transaction) {
      transaction.get_record().set_handler("on_timer('grow')");
      transaction.set_state(chest, state);
    });
  };
  EXPECT_EQ(run_timer(1'000, /*sets_timer=*/false), RESULT_OK);
  EXPECT_EQ(run_timer(2'000, /*sets_timer=*/false), RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(run_timer(1'000, /*sets_timer=*/true), RESULT_OK)
      << "for a timer that sets itself again";
  EXPECT_EQ(run_timer(10, /*sets_timer=*/true), RESULT_OK);
  EXPECT_EQ(run_timer(1'000, /*sets_timer=*/true), RESULT_OK);
}

TEST_F(GrowthGuardTest, RestrictedSendersCanSendOnlyStaffCommands) {
  restrictions_.add_blocked_senders(to_number(alice));
  EXPECT_EQ(send_payload(alice), RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(send_payload(bob), RESULT_OK);
  restrictions_.set_is_message_backlog_full(true);
  EXPECT_EQ(send_payload(bob), RESULT_LIMIT_EXCEEDED);
  proto::MessagePayload command;
  command.mutable_staff();
  EXPECT_EQ(send_payload(alice, command), RESULT_OK);
  command.mutable_staff()->mutable_command()->mutable_kick();
  EXPECT_EQ(send_payload(alice, command), RESULT_LIMIT_EXCEEDED) << "for a script's command";
  command.mutable_staff()->set_actor(to_number(alice));
  EXPECT_EQ(send_payload(alice, command), RESULT_OK);
}

}  // namespace
}  // namespace nimbara::game
