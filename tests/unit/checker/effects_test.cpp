// A successful action has no operation beyond its own.
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "tests/unit/checker/game_run.h"
#include "tests/unit/game/rules_fixture.h"

namespace nimbara::bench {
namespace {

void expect_detection(const std::string& action, const std::string& added_operation) {
  SCOPED_TRACE(action + " with " + added_operation);
  GameRun run;
  proto::Transaction& transaction = run.run_action(actor_id, neighbor_id, action);
  ASSERT_EQ(transaction.result(), proto::RESULT_OK);
  ASSERT_THAT(run.list_safety_violations(), testing::IsEmpty());
  ASSERT_TRUE(
      google::protobuf::TextFormat::ParseFromString(added_operation, transaction.add_operations()));
  EXPECT_THAT(run.list_safety_violations(),
              testing::Contains(testing::HasSubstr("other effects than its own")));
}

TEST(EffectsTest, DetectsQuantityChangeThatKeepsUnitsOfEachHolder) {
  for (const char* operation :
       {"transfer { source: 8 destination: 9 quantity: 1 }", "mint { object: 1 quantity: 7 }",
        "mint { object: 11 quantity: -1 }"}) {
    expect_detection("give { item: 10 }", operation);
  }
}

TEST(EffectsTest, DetectsChangeOfRootBesideMoveOfStack) {
  for (const char* operation : {"delete_object { object: 7 }", "create { object { id: 99 } }",
                                "mint { object: 1 quantity: 7 }"}) {
    expect_detection("give { item: 8 quantity: 2 }", operation);
  }
}

TEST(EffectsTest, DetectsSplitOfOtherUnitCount) {
  GameRun run;
  proto::Transaction& split = run.run_action(actor_id, {}, "split_stack { item: 8 quantity: 2 }");
  split.set_arguments(
      game::make_action({}, "split_stack { item: 8 quantity: 3 }").SerializeAsString());
  run.get_client(actor_id).actions[0].action = split.arguments();
  EXPECT_THAT(run.list_safety_violations(),
              testing::Contains(testing::HasSubstr("other effects than its own")));
}

}  // namespace
}  // namespace nimbara::bench
