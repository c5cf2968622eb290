// The checker's rules against the production rules, and against corrupted outcomes.
#include <gmock/gmock.h>

#include "tests/unit/checker/game_run.h"
#include "tests/unit/game/action_builders.h"

namespace nimbara::bench {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum proto::ResultCode;

struct ActionCase {
  ObjectId target{};
  const char* text = "";
  ObjectId actor = actor_id;
  proto::ResultCode code = RESULT_OK;
};

constexpr auto valid_actions = std::to_array<ActionCase>({
    {neighbor_id, "give { item: 8 quantity: 2 }"},
    {neighbor_id, "give { item: 8 quantity: 5 }"},
    {incapacitated_id, "give { item: 8 quantity: 2 }"},
    {neighbor_id, "give { item: 10 }"},
    {distant_id, "remote_give { item: 8 quantity: 2 }"},
    {shop_id, "buy { item: 13 quantity: 3 }"},
    {shop_id, "sell { item: 8 quantity: 3 }"},
    {shop_id, "buy { item: 13 expected { price: 2 } }"},
    {{}, "consume { item: 12 quantity: 2 }", neighbor_id},
    {{}, "split_stack { item: 8 quantity: 2 }"},
    {{}, "merge_stacks { source: 8 destination: 9 }"},
    {portal_id, "lock {}"},
    {locked_container_id, "unlock {}"},
    {portal_id, "enter {}"},
    {{}, "join_channel { name: 'taxi' }"},
    {{}, "leave_channel { name: 'radio' }"},
    {distant_id, "attack { item: 10 }"},
    {neighbor_id, "treat { item: 8 }"},
    {{}, "respawn {}", incapacitated_id},
});

constexpr auto invalid_actions = std::to_array<ActionCase>({
    {neighbor_id, "give { item: 8 quantity: 6 }", actor_id, RESULT_ITEM_NOT_HELD},
    {neighbor_id, "give { item: 8 quantity: -1 }", actor_id, RESULT_MALFORMED},
    {distant_id, "give { item: 8 }", actor_id, RESULT_OUT_OF_RANGE},
    {shop_id, "buy { item: 13 expected { price: 1 } }", actor_id, RESULT_TERMS_CHANGED},
    {walled_container_id, "store { item: 8 }", actor_id, RESULT_OBSTRUCTED},
    {locked_container_id, "store { item: 8 }", actor_id, RESULT_LOCKED},
    {{}, "split_stack { item: 8 quantity: 5 }", actor_id, RESULT_MALFORMED},
    {{}, "merge_stacks { source: 8 destination: 10 }", actor_id, RESULT_WRONG_KIND},
    {portal_id, "lock {}", neighbor_id, RESULT_NO_KEY},
    {portal_id, "enter {}", incapacitated_id, RESULT_INCAPACITATED},
    {{}, "chat { text: ' ' }", actor_id, RESULT_MALFORMED},
    {{}, "chat { text: 'hi' channel: 'taxi' }", actor_id, RESULT_NOT_A_MEMBER},
    {{}, "join_channel { name: 'police' }", actor_id, RESULT_NOT_PERMITTED},
    {neighbor_id, "attack { item: 8 }", actor_id, RESULT_WRONG_KIND},
    {neighbor_id, "treat { item: 10 }", actor_id, RESULT_WRONG_KIND},
    {{}, "respawn {}", actor_id, RESULT_NOT_PERMITTED},
});

TEST(RulesTest, RequiresEffectsOfValidAction) {
  for (const ActionCase& action : valid_actions) {
    SCOPED_TRACE(action.text);
    GameRun run;
    proto::Transaction& transaction = run.run_action(action.actor, action.target, action.text);
    ASSERT_EQ(transaction.result(), RESULT_OK);
    EXPECT_THAT(run.list_safety_violations(), IsEmpty());
    transaction.mutable_operations()->DeleteSubrange(0, transaction.operations_size() - 1);
    EXPECT_THAT(run.list_safety_violations(), Contains(HasSubstr("other effects than its own")));
  }
}

TEST(RulesTest, DetectsRefusalOfValidActionUnderOneOwner) {
  for (const ActionCase& action : valid_actions) {
    for (const proto::ResultCode code :
         {RESULT_OUT_OF_RANGE, RESULT_ITEM_NOT_HELD, RESULT_LIMIT_EXCEEDED, RESULT_RATE_LIMITED,
          RESULT_OBSTRUCTED, RESULT_TERMS_CHANGED}) {
      SCOPED_TRACE(fmt::format("{}: {}", action.text, proto::ResultCode_Name(code)));
      GameRun run;
      run.run_action(action.actor, action.target, action.text, code);
      EXPECT_THAT(run.list_safety_violations(),
                  ElementsAre(ContainsRegex("P3: .* without a cause")));
      EXPECT_THAT(run.list_timed_violations(),
                  ElementsAre(ContainsRegex("P3: .* without a cause")));
    }
  }
}

TEST(RulesTest, AcceptsRefusalOfAPortalOnlyIfItsInstanceIsDeleted) {
  // The portal leads to offset 9 of page 4,096.
  for (const auto& [page_text, is_deleted] :
       {std::pair{"created_count: 9", false},
        {"created_count: 10 existing_offsets: [3, 9]", false},
        {"created_count: 10 existing_bitmap: '\\000\\002'", false},
        {"created_count: 10 existing_offsets: 3", true},
        {"created_count: 10 existing_bitmap: '\\377\\001'", true}}) {
    SCOPED_TRACE(page_text);
    GameRun run({}, InstanceId{(1U << 24U) + 9});
    proto::InstancePage page;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(page_text, &page));
    proto::WorldField& field =
        *run.run_action(actor_id, {}, "join_channel { name: 'taxi' }").add_world_fields();
    field.set_name("instances:4096");
    field.set_value(page.SerializeAsString());
    run.run_action(actor_id, portal_id, "enter {}", RESULT_OUT_OF_RANGE);
    for (const auto& violations : {run.list_safety_violations(), run.list_timed_violations()})
      EXPECT_THAT(violations, testing::Conditional(is_deleted, IsEmpty(),
                                                   ElementsAre(HasSubstr("without a cause"))));
  }
}

TEST(RulesTest, AcceptsOnlyCodeThatHasCause) {
  for (const ActionCase& action : invalid_actions) {
    SCOPED_TRACE(action.text);
    GameRun run;
    EXPECT_EQ(run.run_action(action.actor, action.target, action.text).result(), action.code);
    EXPECT_THAT(run.list_safety_violations(), IsEmpty());
    run.run_action(action.actor, action.target, action.text, RESULT_INSUFFICIENT_FUNDS);
    EXPECT_THAT(run.list_safety_violations(), ElementsAre(HasSubstr("without a cause")));
  }
}

TEST(RulesTest, DetectsSuccessOfInvalidAction) {
  for (const ActionCase& action : invalid_actions) {
    SCOPED_TRACE(action.text);
    GameRun run;
    proto::Transaction& transaction = run.run_action(action.actor, action.target, action.text);
    transaction.mutable_operations(0)->mutable_record_result()->mutable_result()->clear_code();
    EXPECT_THAT(run.list_safety_violations(), Contains(HasSubstr("succeeded, but")));
  }
}

TEST(RulesTest, DetectsAcceptanceOfGoodsThatChangedSinceTheOffer) {
  GameRun run;
  run.run_action(actor_id, neighbor_id, "offer_trade { offered_item: 8 requested_item: 10 }");
  run.run_action(actor_id, neighbor_id, "give { item: 10 }");
  proto::Transaction& acceptance =
      run.run_action(neighbor_id, actor_id, "accept_trade { offer_sequence: 1 }");
  EXPECT_EQ(acceptance.result(), RESULT_TERMS_CHANGED);
  EXPECT_THAT(run.list_safety_violations(), IsEmpty());
  acceptance.mutable_operations(0)->mutable_record_result()->mutable_result()->clear_code();
  EXPECT_THAT(run.list_safety_violations(), Contains(HasSubstr("changed since the offer")));
}

TEST(RulesTest, DetectsReachThroughAClosedDoor) {
  GameRun run;
  run.run_action(actor_id, portal_id, "toggle_door {}");
  proto::Transaction& transaction =
      run.run_action(actor_id, inner_container_id, "store { item: 8 }");
  EXPECT_EQ(transaction.result(), RESULT_OBSTRUCTED);
  EXPECT_THAT(run.list_safety_violations(), IsEmpty());
  transaction.mutable_operations(0)->mutable_record_result()->mutable_result()->clear_code();
  EXPECT_THAT(run.list_safety_violations(), Contains(HasSubstr("an obstacle hides the target")));
}

TEST(RulesTest, DoorObstructsInTheBatchThatTeleportsOrCreatesIt) {
  const Pose pose = game::make_pose(502, 100);
  proto::Operation teleport;
  teleport.mutable_update()->set_object(to_number(portal_id));
  *teleport.mutable_update()->mutable_pose() = to_proto(pose);
  proto::Operation creation;
  *creation.mutable_create()->mutable_object() =
      game::make_door(make_object_id({}, SessionId{2}, 1), pose);
  for (const proto::Operation& operation : {teleport, creation}) {
    SCOPED_TRACE(operation.ShortDebugString());
    GameRun run;
    run.run_action(actor_id, portal_id, "toggle_door {}");
    proto::Transaction& refusal =
        run.run_action(distant_id, shop_id, "buy { item: 13 }", RESULT_OBSTRUCTED);
    proto::Batch& batch = run.get_last_batch();
    proto::Transaction& first_transaction = *batch.add_transactions();
    batch.mutable_transactions()->SwapElements(0, batch.transactions_size() - 1);
    proto::Operation::Update& update = *first_transaction.add_operations()->mutable_update();
    update.set_object(to_number(shop_id));
    *update.mutable_pose() = to_proto(game::make_pose(504, 100));
    EXPECT_THAT(run.list_safety_violations(), ElementsAre(HasSubstr("without a cause")));
    *first_transaction.add_operations() = operation;
    EXPECT_THAT(run.list_safety_violations(), IsEmpty());
    refusal.mutable_operations(0)->mutable_record_result()->mutable_result()->clear_code();
    EXPECT_THAT(run.list_safety_violations(), Contains(HasSubstr("an obstacle hides the target")));
  }
}

TEST(RulesTest, AcceptsThePreviousStateOfADoorOnlyWhileItsGrantMayBeInFlight) {
  // g: a grant of the door; t: a toggle of it; w: 25 steps; p: a new partition. The door ends up
  // open.
  for (const auto& [script, violation_count] : std::map<std::string, std::size_t>{
           {"ttg", 0}, {"tt", 1}, {"tgt", 1}, {"ttgw", 1}, {"ttwg", 1}, {"wttp", 0}, {"ttwp", 1}}) {
    GameRun run;
    for (const char command : script) {
      if (command == 'g') run.repeat_grant(portal_id);
      if (command == 'p') run.replace_partition();
      if (command == 't') run.run_action(actor_id, portal_id, "toggle_door {}");
      for (int step = 0; command == 'w' && step < 25; ++step)
        run.run_action(actor_id, {}, "dismount {}");
    }
    run.run_action(actor_id, inner_container_id, "store { item: 8 }", RESULT_OBSTRUCTED);
    EXPECT_THAT(run.list_safety_violations(), testing::SizeIs(violation_count)) << script;
  }
}

TEST(RulesTest, AcceptsTheWorldTimeOfTheLastRecordOnlyJustAfterALeaderChange) {
  for (const auto& [step_count, violation_count] : {std::pair{8, 0}, std::pair{9, 1}}) {
    GameRun run;
    for (int count = 0; count < 2; ++count)
      run.run_action(actor_id, neighbor_id, "attack { item: 10 }");
    run.change_leader(/*step_count=*/20);
    for (int step = 0; step < step_count; ++step) run.run_action(actor_id, {}, "dismount {}");
    run.run_action(actor_id, neighbor_id, "attack { item: 10 }", RESULT_RATE_LIMITED);
    EXPECT_THAT(run.list_safety_violations(), testing::SizeIs(violation_count)) << step_count;
  }
}

TEST(RulesTest, AcceptsTheWorldTimeOfAnActionThatAnEarlyStepOvertook) {
  for (const auto& [attack_count, violation_count] : {std::pair{2, 0}, std::pair{0, 1}}) {
    GameRun run;
    for (int count = 0; count < attack_count; ++count)
      run.run_action(actor_id, neighbor_id, "attack { item: 10 }");
    run.dilate_next_step(/*step_count=*/20);
    run.run_action(actor_id, neighbor_id, "attack { item: 10 }", RESULT_RATE_LIMITED);
    EXPECT_THAT(run.list_safety_violations(), testing::SizeIs(violation_count)) << attack_count;
  }
}

TEST(RulesTest, DetectsWrongUnitCount) {
  GameRun run;
  proto::Transaction& gift = run.run_action(actor_id, neighbor_id, "give { item: 8 quantity: 2 }");
  ASSERT_EQ(gift.operations(0).transfer().quantity(), 2);
  gift.mutable_operations(0)->mutable_transfer()->set_quantity(3);
  EXPECT_THAT(run.list_safety_violations(), ElementsAre(ContainsRegex("P13: .* other effects")));
}

TEST(RulesTest, DetectsChatToOtherAudience) {
  GameRun run;
  run.run_action(actor_id, {}, "chat { text: 'hi' channel: 'radio' }")
      .mutable_events(0)
      ->set_channel("*");
  EXPECT_THAT(run.list_safety_violations(), Contains(HasSubstr("other effects than its own")));
}

TEST(RulesTest, DetectsReplyToOtherCharacterThanOfferer) {
  GameRun run;
  const char* reply = "chat { text: 'no' }";
  ASSERT_EQ(run.run_action(neighbor_id, actor_id, "offer_trade { requested_cash: 1 }").result(),
            RESULT_OK);
  EXPECT_EQ(run.run_action(neighbor_id, actor_id, reply).result(), RESULT_NO_SUCH_OFFER);
  proto::Transaction& transaction = run.run_action(actor_id, neighbor_id, reply);
  const auto has_rule_violation = Contains(HasSubstr("P13: "));
  EXPECT_THAT(run.list_safety_violations(), testing::Not(has_rule_violation));
  transaction.mutable_events(0)->set_character(to_number(actor_id));
  EXPECT_THAT(run.list_safety_violations(), has_rule_violation);
}

TEST(RulesTest, AcceptsRateLimitAfterBurst) {
  GameRun run;
  for (const proto::ResultCode code : {RESULT_OK, RESULT_OK, RESULT_RATE_LIMITED}) {
    EXPECT_EQ(run.run_action(actor_id, neighbor_id, "attack { item: 10 }").result(), code);
  }
  EXPECT_THAT(run.list_safety_violations(), IsEmpty());
}

TEST(RulesTest, AcceptsRangeOfAnyStateSinceSend) {
  GameRun run;
  run.run_action(neighbor_id, portal_id, "enter {}");
  run.run_action(actor_id, portal_id, "enter {}");
  run.run_action(neighbor_id, actor_id, "give { item: 12 }", RESULT_OUT_OF_RANGE);
  EXPECT_THAT(run.list_timed_violations(), ElementsAre(HasSubstr("without a cause")));
  run.get_client(neighbor_id).actions.back().send_time -= 50ms;
  EXPECT_THAT(run.list_timed_violations(), IsEmpty());
}

TEST(RulesTest, DetectsRefusalOfOtherArguments) {
  GameRun run;
  run.run_action(actor_id, distant_id, "give { item: 8 }");
  run.get_client(actor_id).actions[0].action += "x";
  EXPECT_THAT(run.list_safety_violations(), ElementsAre(HasSubstr("never sent")));
}

TEST(RulesTest, DetectsResultOfAnotherClientsAction) {
  GameRun run;
  run.run_action(actor_id, distant_id, "give { item: 8 }");
  ClientHistory second_client = run.get_client(actor_id);
  second_client.actions[0].action += "x";
  run.history.clients.push_back(std::move(second_client));
  EXPECT_THAT(run.list_safety_violations(), ElementsAre(HasSubstr("another client's arguments")));
  run.history.clients.back().results.clear();
  EXPECT_THAT(run.list_safety_violations(), ElementsAre(HasSubstr("no result of action 1")));
}

}  // namespace
}  // namespace nimbara::bench
