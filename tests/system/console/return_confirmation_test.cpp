// What a confirmed return moves if the history can't tell what has changed.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "game/actions/privileged_actions.h"
#include "game/actions/staff.h"
#include "game/items/stacks.h"
#include "operations/console/return_planner.h"
#include "tests/system/console/recorded_city.h"

namespace nimbara::console {
namespace {

using nlohmann::json;
using testing::Contains;
using testing::HasSubstr;

class ReturnConfirmationTest : public testing::Test {
 protected:
  // Returns the last of the new stacks.
  ObjectId create_items(ObjectId holder, const std::string& type, int stack_count = 1,
                        std::int64_t quantity = 1) {
    proto::Action::CreateObject creation;
    creation.set_type_name(type);
    creation.set_quantity(quantity);
    const ObjectId root = city.get_store().get_root(city.get_store().get(holder)).id;
    ObjectId id{};
    EXPECT_EQ(city.run_rule(root,
                            [&](game::Transaction& transaction) {
                              for (int count = 0; count < stack_count; ++count) {
                                id = game::create_object(transaction, transaction.get_object(root),
                                                         creation);
                                if (holder != root) transaction.move_item(id, root, holder);
                              }
                            }),
              proto::RESULT_OK);
    return id;
  }
  // Returns the sequence of the transfer.
  std::uint64_t move_item(ObjectId id, ObjectId destination) {
    const ObjectId source = city.get_store().get(id).holder;
    EXPECT_EQ(city.run_rule(source,
                            [&](game::Transaction& transaction) {
                              transaction.move_item(id, source, destination);
                            }),
              proto::RESULT_OK);
    return city.read_transfers(0).back().sequence;
  }
  ReturnRequest make_confirmation(ObjectId item, const json& preview) {
    return {.recipient = victim,
            .as_of_sequence = preview["as_of_sequence"].get<std::uint64_t>(),
            .from = city.find_object(thief),
            .item = city.find_object(item)};
  }
  void issue_return(const ReturnRequest& request) {
    Operation operation;
    plan_return(inputs, request, {}, operation);
    proto::StaffCommand& command = *operation.action.mutable_staff();
    command.set_staff_name("sam");
    command.set_reason("theft");
    ASSERT_EQ(city.run_rule(RecordedCity::shop,
                            [&](game::Transaction& transaction) {
                              game::issue_command(transaction, command,
                                                  ObjectId{operation.action.target()}, {});
                            }),
              proto::RESULT_OK);
  }
  // Returns the victim's items afterwards.
  GoodsCounts deliver_messages() {
    while (!city.get_store().get_messages().empty())
      city.deliver_message(city.get_store().get_messages().begin()->first);
    GoodsCounts counts = city.count_held_goods(victim);
    counts.erase("cash");
    return counts;
  }

  RecordedCity city{1};
  ReturnInputs inputs = city.make_inputs();
  ObjectId victim = city.get_players()[0];
  ObjectId thief = city.get_players()[1];
};

TEST_F(ReturnConfirmationTest, OnlyTheDigestConfirmsWhileTheHistoryIsStalled) {
  const ObjectId bag = create_items(thief, "bag");
  const TemporaryDirectory directory;
  city.open_history().copy_to(directory.get_path() / "stalled");
  inputs.is_history_stalled = [] { return true; };
  inputs.open_history = [&] {
    return history::Database(directory.get_path() / "stalled", history::Database::Access::create);
  };
  const auto read_preview = [&] {
    return json(preview_return(inputs, {.recipient = victim, .item = city.find_object(bag)}));
  };
  const json preview = read_preview();
  create_items(bag, "gold");

  ReturnRequest request = make_confirmation(bag, preview);
  EXPECT_THROW(issue_return(request), ReturnConflict);
  request.digest = preview["sources"][0]["digest"].get<std::string>();
  EXPECT_THROW(issue_return(request), ReturnConflict);
  request.digest = read_preview()["sources"][0]["digest"].get<std::string>();
  issue_return(request);

  EXPECT_EQ(deliver_messages(), (GoodsCounts{{"bag", 1}, {"gold", 1}}));
}

TEST_F(ReturnConfirmationTest, StashNeedsAConfirmationWhileTheHistoryIsStalled) {
  const ObjectId gold = create_items(RecordedCity::stash, "gold");
  inputs.is_history_stalled = [] { return true; };

  EXPECT_THROW(issue_return({.recipient = victim, .item = city.find_object(gold)}), ReturnConflict);
}

TEST_F(ReturnConfirmationTest, CommandChecksContentsThatExceedItsList) {
  const ObjectId bag = create_items(thief, "bag");
  for (int count = 0; count < 2; ++count) create_items(create_items(bag, "bag"), "coffee", 2'600);

  issue_return({.recipient = victim, .item = city.find_object(bag)});
  create_items(bag, "gold");
  EXPECT_EQ(deliver_messages(), GoodsCounts());

  issue_return({.recipient = victim, .item = city.find_object(bag)});
  EXPECT_EQ(deliver_messages(), (GoodsCounts{{"bag", 3}, {"coffee", 5'200}, {"gold", 1}}));
}

TEST_F(ReturnConfirmationTest, LaterAdditionsToUnrecordedContentsStay) {
  const ObjectId bag = create_items(victim, "bag");
  const ObjectId stack = create_items(bag, "coffee", 130, 2);
  const std::uint64_t transfer = move_item(bag, thief);
  city.run_rule(
      thief, [&](game::Transaction& transaction) { game::burn_units(transaction, stack, 1, bag); });
  const ObjectId later_bag = create_items(thief, "bag");
  create_items(later_bag, "gold", 130);
  move_item(later_bag, bag);

  const json preview = preview_return(inputs, {.recipient = victim, .transfer = transfer});
  EXPECT_THAT(preview["warnings"].get<std::vector<std::string>>(),
              Contains(HasSubstr("later additions: 1 x bag, 130 x gold")));
  ReturnRequest request = make_confirmation(bag, preview);
  request.transfer = transfer;
  issue_return(request);

  EXPECT_EQ(deliver_messages(), (GoodsCounts{{"bag", 1}, {"coffee", 259}}));
}

TEST_F(ReturnConfirmationTest, SuggestsAtMostTheNetDepositInASharedStash) {
  const ObjectId stack = create_items(city.get_players()[2], "coffee", 1, 9);
  move_item(stack, RecordedCity::stash);
  const ObjectId own_stack = create_items(victim, "coffee");
  move_item(own_stack, RecordedCity::stash);
  city.run_rule(RecordedCity::stash, [&](game::Transaction& transaction) {
    game::merge_stacks(transaction, own_stack, stack);
  });
  const std::uint64_t transfer =
      move_item(city.get_store().get_held_ids(RecordedCity::stash)[0], thief);

  const json preview = preview_return(inputs, {.recipient = victim, .transfer = transfer});

  EXPECT_EQ(preview["sources"][0]["traced_count"], 10);
  EXPECT_EQ(preview["sources"][0]["suggested_count"], 1);
  EXPECT_THAT(preview["warnings"].get<std::vector<std::string>>(),
              Contains(HasSubstr("in the stash is 1, so the other 9")));
}

}  // namespace
}  // namespace nimbara::console
