#include <google/protobuf/text_format.h>

#include "core/limits.h"
#include "game/actions/login.h"
#include "game/actions/users.h"
#include "game/transaction/constants.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/event_index.h"
#include "tests/unit/game/roleplay_fixture.h"

namespace nimbara::game {
namespace {

using testing::ElementsAre;

constexpr ObjectId service{20};

class StaffTest : public RoleplayFixture {
 protected:
  StaffTest() {
    add_object(make_character(service, make_pose(100, 100), 0));
    run_rule(service,
             [](Transaction& transaction) { log_in(transaction, 1, /*is_service=*/true); });
    run_rule(alice, [](Transaction& transaction) { log_in(transaction, 1); });
    run_rule(bob, log_out);
  }

  proto::ResultCode issue_command(ObjectId target, const std::string& command) {
    return run_as(service, target, "staff { staff_name: 'sam' reason: 'why' " + command + "}");
  }
  // Returns the result of the only outcome event.
  std::int64_t run_command(ObjectId target, const std::string& command) {
    events_.Clear();
    EXPECT_EQ(issue_command(target, command), proto::RESULT_OK) << command;
    deliver_messages();
    std::vector<std::string> names;
    for (const proto::Event& event : events_) {
      if (event.audience_case() == proto::Event::AUDIENCE_NOT_SET) names.push_back(event.name());
    }
    EXPECT_THAT(names, ElementsAre("staff_action", "staff_outcome"));
    EXPECT_EQ(get_event_field("staff_name").text(), "sam");
    EXPECT_EQ(get_event_field("action_sequence").integer(), last_sequence_);
    return get_event_field("result").integer();
  }
  std::int64_t restore_item(ObjectId holder, ObjectId item, ObjectId recipient, int quantity = 0) {
    return run_command(holder, fmt::format("restore {{ recipient: {} item: {} quantity: {} }}",
                                           to_number(recipient), to_number(item), quantity));
  }
  void copy_user(ObjectId id, const std::string& copy) {
    proto::UserCopy parsed;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(copy, &parsed));
    run_rule(id, [&](Transaction& transaction) { apply_user_copy(transaction, parsed); });
  }
  [[nodiscard]] proto::Access get_access(ObjectId id) const {
    return get_controller_state(*store_.get(id).data).access();
  }
  [[nodiscard]] std::uint64_t get_login_epoch(ObjectId id) const {
    return store_.get(id).data->input().login_epoch();
  }
};

TEST_F(StaffTest, NeedsPrivilegeANameAndAReason) {
  const proto::Action kick = make_action(bob, "staff { staff_name: 'a' reason: 'b' kick {} }");
  EXPECT_EQ(
      run_parsed(alice, parse_action(alice, kick.SerializeAsString(), /*is_privileged=*/false)),
      proto::RESULT_NOT_PERMITTED);
  EXPECT_EQ(run_as(service, alice, "staff { staff_name: 'a' kick {} }"), proto::RESULT_MALFORMED);
  EXPECT_EQ(run_as(service, alice, "staff { reason: 'b' kick {} }"), proto::RESULT_MALFORMED);
  EXPECT_EQ(issue_command(alice, ""), proto::RESULT_MALFORMED);
  EXPECT_EQ(issue_command(door, "kick {}"), proto::RESULT_WRONG_KIND);
  EXPECT_EQ(issue_command(alice, "teleport { position { x: -1 } }"), proto::RESULT_OUT_OF_RANGE);
  EXPECT_TRUE(events_.empty());
}

TEST_F(StaffTest, ServiceCharacterIsHiddenAndOnlyTakesPrivilegedActions) {
  EXPECT_EQ(store_.get(service).layers, 0);
  EXPECT_EQ(run_as(service, car, "mount {}"), proto::RESULT_NOT_PERMITTED);
  EXPECT_EQ(run_as(service, {}, "create_object { kind: KIND_PROP pose {} }"), proto::RESULT_OK);
  EXPECT_EQ(run_command(alice, "spectate {}"), proto::RESULT_OK);
  EXPECT_EQ(get_controller_state(*store_.get(service).data).spectated(), to_number(alice));
  EXPECT_EQ(run_command({}, "announce { text: 'restart' }"), proto::RESULT_OK);
  EXPECT_EQ(events_[1].channel(), "*");
}

TEST_F(StaffTest, KickEndsOnlyACurrentLogin) {
  EXPECT_EQ(run_command(alice, "kick {}"), proto::RESULT_OK);
  EXPECT_EQ(store_.get(alice).layers, 0);
  EXPECT_EQ(get_access(alice).kicked_login_epoch(), get_login_epoch(alice) - 1);
  EXPECT_EQ(run_command(alice, "kick {}"), proto::RESULT_UNKNOWN_TARGET);
}

TEST_F(StaffTest, BanOfAnOfflineCharacterFencesAConcurrentLogin) {
  const std::uint64_t login_epoch = get_login_epoch(bob);
  copy_user(bob, "version: 5 ban_version: 5 access { ban_expiry_wall_time_us: 99 }");
  EXPECT_EQ(get_access(bob).ban_expiry_wall_time_us(), 99);
  EXPECT_EQ(get_login_epoch(bob), login_epoch + 1);
  copy_user(bob, "version: 7 ban_version: 5 access { is_allowlisted: true }");
  EXPECT_EQ(get_access(bob).ShortDebugString(), "is_allowlisted: true");
  EXPECT_EQ(get_login_epoch(bob), login_epoch + 1);
}

TEST_F(StaffTest, BanEndsTheLoginAlthoughTheSameCopyHasItsUnban) {
  copy_user(alice, "version: 6 ban_version: 5");
  EXPECT_TRUE(is_logged_out(store_.get(alice)));
}

TEST_F(StaffTest, KicksAndBansACharacterAtEveryLimitOfItsControllerState) {
  proto::ControllerState state;
  state.add_fields()->mutable_value()->set_text(std::string(8'192, 'x'));
  state.add_trade_offers()->mutable_offered_item()->mutable_public_state()->set_name(
      std::string(recipient_offer_limit.byte_count, 'x'));
  for (std::size_t index = 0; index < max_membership_count; ++index) {
    state.add_channels(fmt::format("{:0{}}", index, max_name_byte_count));
  }
  state.mutable_membership_version()->set_number(INT64_MAX);
  state.mutable_membership_version()->mutable_barrier_indexes()->Resize(
      max_shard_count, static_cast<std::uint64_t>(to_event_index(LogIndex{1}, 31)));
  state.mutable_access()->set_kick_reason(std::string(max_chat_byte_count, 'x'));
  state.mutable_access()->set_ban_reason(std::string(max_chat_byte_count, 'x'));
  run_rule(alice, [&](Transaction& transaction) { transaction.set_state(alice, state); });
  EXPECT_EQ(run_command(alice, "kick {}"), proto::RESULT_OK);
  copy_user(alice, fmt::format("version: {0} ban_version: {0} requires_ticket: true "
                               "deletion_nonce: 1 access {{ ban_expiry_wall_time_us: 99 "
                               "ban_reason: '{1}' }}",
                               INT64_MAX, std::string(max_chat_byte_count, 'y')));
  EXPECT_EQ(get_access(alice).ban_expiry_wall_time_us(), 99);
}

TEST_F(StaffTest, DeletedCharacterGetsNeitherMintedNorReturnedGoods) {
  copy_user(bob, "version: 1 deletion_wall_time_us: 5");
  const std::int64_t balance = get_balance(bob);
  const std::int64_t holder_balance = get_balance(alice);

  EXPECT_EQ(run_command(bob, "mint { amount: 5 }"), proto::RESULT_UNKNOWN_TARGET);
  EXPECT_EQ(
      run_command(alice, fmt::format("restore {{ recipient: {} amount: 5 }}", to_number(bob))),
      proto::RESULT_REFUSED);

  EXPECT_EQ(get_balance(bob), balance);
  EXPECT_EQ(get_balance(alice), holder_balance);
}

TEST_F(StaffTest, DeletedCharacterRefusesCommands) {
  copy_user(bob, "version: 1 deletion_wall_time_us: 5");

  for (const char* command : {"freeze { is_enabled: true }", "revive {}", "teleport {}",
                              "set_membership { channel: 'police' is_member: true }"}) {
    EXPECT_EQ(run_command(bob, command), proto::RESULT_UNKNOWN_TARGET) << command;
  }
}

TEST_F(StaffTest, FrozenCharacterNeitherActsNorIsCarried) {
  ASSERT_EQ(run_as(alice, car, "mount {}"), proto::RESULT_OK);
  EXPECT_EQ(run_command(alice, "freeze { is_enabled: true }"), proto::RESULT_OK);
  EXPECT_THAT(get_group(alice), ElementsAre(alice));
  EXPECT_EQ(run_as(alice, door, "toggle_door {}"), proto::RESULT_FROZEN);
  EXPECT_EQ(run_as(carol, alice, "grapple {}"), proto::RESULT_FROZEN);
  EXPECT_EQ(run_command(alice, "freeze {}"), proto::RESULT_OK);
  EXPECT_EQ(run_as(alice, door, "toggle_door {}"), proto::RESULT_OK);
}

TEST_F(StaffTest, ChangesAnOfflineCharacter) {
  merge_public_state(bob, "damage: 100");
  for (const char* command : {"teleport { instance: 2 }", "revive {}",
                              "mint { amount: 5 type_name: 'bread' quantity: 4 }",
                              "set_membership { channel: 'police' is_member: true }"}) {
    EXPECT_EQ(run_command(bob, command), proto::RESULT_OK);
  }
  EXPECT_EQ(store_.get(bob).pose, Pose{InstanceId{2}});
  EXPECT_EQ(get_state(bob).damage(), 0U);
  EXPECT_THAT(get_stack_sizes(bob, "bread"), ElementsAre(4));
  EXPECT_THAT(get_controller_state(*store_.get(bob).data).channels(), ElementsAre("police"));
  EXPECT_EQ(run_command(bob, "mint { amount: 5 type_name: 'cake' }"), proto::RESULT_UNKNOWN_TYPE);
  EXPECT_EQ(get_balance(bob), 105);
}

TEST_F(StaffTest, RestoresGoodsFromAnyHolder) {
  merge_public_state(chest, "is_locked: true");
  EXPECT_EQ(restore_item(chest, chest_item, bob), proto::RESULT_OK);
  EXPECT_EQ(get_holder(chest_item), bob);
  const ObjectId bread = create_item(alice, "bread", 6);
  run_rule(alice,
           [&](Transaction& transaction) { transaction.move_item(bread, alice, alice_item); });
  EXPECT_EQ(restore_item(alice, bread, bob, 2), proto::RESULT_OK);
  EXPECT_THAT(get_stack_sizes(alice_item, "bread"), ElementsAre(4));
  EXPECT_THAT(get_stack_sizes(bob, "bread"), ElementsAre(2));
  EXPECT_EQ(run_command(bob, "restore { recipient: 1 amount: 30 }"), proto::RESULT_OK);
  EXPECT_EQ(get_balance(alice), 130);
  EXPECT_EQ(get_balance(bob), 70);
}

TEST_F(StaffTest, RestoreNeedsNoFreeSlotInTheHolder) {
  const ObjectId bread = create_item(alice, "bread", 6);
  const ObjectId nested_bread = create_item(alice, "bread", 3);
  run_rule(alice, [&](Transaction& transaction) {
    transaction.move_item(nested_bread, alice, alice_item);
    proto::Object pebble;
    pebble.set_holder(to_number(alice));
    pebble.mutable_data()->set_kind(proto::KIND_ITEM);
    while (store_.get_held_ids(alice).size() < max_held_object_count)
      transaction.create_object(pebble);
  });
  EXPECT_EQ(restore_item(alice, bread, bob, 2), proto::RESULT_OK);
  EXPECT_EQ(restore_item(alice, nested_bread, bob, 3), proto::RESULT_OK);
  EXPECT_THAT(get_stack_sizes(bob, "bread"), testing::UnorderedElementsAre(2, 3));
  EXPECT_EQ(store_.collect_contents(alice).size(), max_held_object_count);
}

TEST_F(StaffTest, RestoreGivesTheSlotOfTheBagToOneUnlistedStack) {
  const ObjectId bread = create_item(alice, "bread", 6);
  proto::Object pebble;
  pebble.mutable_data()->set_kind(proto::KIND_ITEM);
  ObjectId nested_pebble{};
  run_rule(alice, [&](Transaction& transaction) {
    transaction.move_item(bread, alice, alice_item);
    pebble.set_holder(to_number(alice_item));
    nested_pebble = transaction.create_object(pebble);
    pebble.set_holder(to_number(alice));
    while (store_.get_held_ids(alice).size() < max_held_object_count)
      transaction.create_object(pebble);
  });
  const std::string command = fmt::format(
      "restore {{ recipient: {} item: {} contents {{ id_deltas: [{}, {}] quantities: [1, 4] "
      "balances: [0, 0] }} }}",
      to_number(bob), to_number(alice_item), to_number(alice_item),
      to_number(bread) - to_number(alice_item));
  EXPECT_EQ(run_command(alice, command), proto::RESULT_LIMIT_EXCEEDED);

  run_rule(alice,
           [&](Transaction& transaction) { transaction.delete_with_contents(nested_pebble); });
  EXPECT_EQ(run_command(alice, command), proto::RESULT_OK);
  EXPECT_THAT(get_stack_sizes(alice, "bread"), testing::ElementsAre(2));
  EXPECT_EQ(store_.get_held_ids(alice).size(), max_held_object_count);
}

TEST_F(StaffTest, RestoreLeavesTheUnlistedContentsWithTheHolder) {
  const ObjectId pouch = create_item(alice, "bread", 1);
  const ObjectId bread = create_item(alice, "bread", 6);
  run_rule(alice, [&](Transaction& transaction) {
    transaction.move_item(pouch, alice, alice_item);
    transaction.move_item(bread, alice, pouch);
    transaction.transfer_cash(alice, alice_item, 30);
  });
  const auto make_command = [&](const char* balances) {
    return fmt::format(
        "restore {{ recipient: {} item: {} contents {{ id_deltas: [{}, {}] quantities: [1, 4] "
        "balances: {} }} }}",
        to_number(bob), to_number(alice_item), to_number(alice_item),
        to_number(bread) - to_number(alice_item), balances);
  };
  EXPECT_EQ(issue_command(alice, make_command("[10]")), proto::RESULT_MALFORMED);
  EXPECT_EQ(run_command(alice, make_command("[31, 0]")), proto::RESULT_ITEM_NOT_HELD);
  EXPECT_EQ(run_command(alice, make_command("[10, 1]")), proto::RESULT_ITEM_NOT_HELD);
  EXPECT_EQ(run_command(alice, make_command("[10, 0]")), proto::RESULT_OK);
  EXPECT_EQ(get_holder(alice_item), bob);
  EXPECT_THAT(get_stack_sizes(alice_item, "bread"), ElementsAre(4));
  EXPECT_THAT(get_stack_sizes(alice, "bread"), ElementsAre(1));
  EXPECT_THAT(get_stack_sizes(pouch, "bread"), ElementsAre(2));
  EXPECT_EQ(get_balance(alice_item), 10);
  EXPECT_EQ(get_balance(alice), 90);
}

TEST_F(StaffTest, RestoreWithoutAQuantityTakesNoStack) {
  const ObjectId bread = create_item(alice, "bread", 6);
  EXPECT_EQ(restore_item(alice, bread, bob), proto::RESULT_MALFORMED);
  EXPECT_THAT(get_stack_sizes(alice, "bread"), ElementsAre(6));
}

TEST_F(StaffTest, FailedRestoreLeavesTheGoodsWithTheirHolder) {
  EXPECT_EQ(restore_item(chest, alice_item, bob), proto::RESULT_ITEM_NOT_HELD);
  EXPECT_EQ(run_command(bob, "restore { recipient: 1 amount: 101 }"),
            proto::RESULT_INSUFFICIENT_FUNDS);
  EXPECT_EQ(restore_item(chest, chest_item, door), proto::RESULT_REFUSED);
  EXPECT_EQ(get_holder(chest_item), chest);
}

}  // namespace
}  // namespace nimbara::game
