// What a confirmed return moves if the history can't tell what has changed.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "game/actions/privileged_actions.h"
#include "game/actions/staff.h"
#include "game/items/stacks.h"
#include "operations/console/return_planner.h"
#include "operations/history/database/schema.h"
#include "operations/history/database/stash_ledger.h"
#include "tests/system/console/recorded_city.h"

namespace nimbara::console {
namespace {

using nlohmann::json;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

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

  // Merges them with the destination's stack if that has capacity. Returns the last sequence.
  std::uint64_t move_coffee(ObjectId source, ObjectId destination, std::int64_t quantity) {
    EXPECT_EQ(city.run_rule(source == stash ? destination : source,
                            [&](game::Transaction& transaction) {
                              game::transfer_units(transaction, get_first_stack(source), quantity,
                                                   source, destination);
                            }),
              proto::RESULT_OK);
    std::vector<history::Entry> transfers = city.read_transfers(0);
    std::erase_if(transfers, std::not_fn(history::changes_root));
    return transfers.back().sequence;
  }
  ObjectId get_first_stack(ObjectId holder) { return city.get_store().get_held_ids(holder)[0]; }
  void store_new_coffee(ObjectId player, std::int64_t quantity) {
    create_items(player, "coffee", 1, quantity);
    move_coffee(player, stash, quantity);
  }
  std::uint64_t steal_coffee(std::int64_t quantity) {
    create_items(victim, "coffee", 1, quantity);
    return move_coffee(victim, thief, quantity);
  }
  // Returns the root and the suggested count of each source that has a suggestion.
  std::vector<std::pair<ObjectId, std::int64_t>> list_suggestions(std::uint64_t transfer) {
    std::vector<std::pair<ObjectId, std::int64_t>> suggestions;
    for (const PreviewSource& source : preview_transfer(inputs, transfer, victim).sources) {
      if (source.suggested_count > 0)
        suggestions.emplace_back(ObjectId{source.goods.root.id()}, source.suggested_count);
    }
    return suggestions;
  }
  void return_from_stash(std::optional<std::uint64_t> transfer, std::int64_t quantity) {
    ReturnRequest request{.recipient = victim,
                          .transfer = transfer,
                          .as_of_sequence = city.read_transfers(0).back().sequence,
                          .from = city.find_object(stash),
                          .item = city.find_object(get_first_stack(stash)),
                          .quantity = quantity};
    issue_return(request);
    EXPECT_EQ(deliver_messages(), (GoodsCounts{{"coffee", quantity}}));
  }
  // Each player's stored, taken and returned counts.
  using Totals = std::map<ObjectId, std::array<std::int64_t, 3>>;
  static Totals read_totals(history::Database database) {
    Totals totals;
    for (const auto& total : history::read_stash_totals(database, stash, "coffee", {}))
      totals[total.player.id] = {total.stored_count, total.taken_count, total.returned_count};
    return totals;
  }

  static constexpr ObjectId stash = RecordedCity::stash;
  RecordedCity city{1};
  ReturnInputs inputs = city.make_inputs();
  ObjectId victim = city.get_players()[0];
  ObjectId thief = city.get_players()[1];
  ObjectId bystander = city.get_players()[2];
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

TEST_F(ReturnConfirmationTest, ThiefTakesItsOwnDepositOutOfASharedStack) {
  const std::uint64_t transfer = steal_coffee(4);
  store_new_coffee(bystander, 5);
  move_coffee(thief, stash, 4);
  move_coffee(stash, thief, 4);

  EXPECT_THAT(list_suggestions(transfer), ElementsAre(Pair(thief, 4)));
}

TEST_F(ReturnConfirmationTest, BystanderTakesItsOwnDepositOutOfASharedStack) {
  const std::uint64_t transfer = steal_coffee(4);
  move_coffee(thief, stash, 4);
  store_new_coffee(bystander, 5);
  move_coffee(stash, bystander, 2);
  move_coffee(stash, bystander, 3);

  EXPECT_THAT(list_suggestions(transfer), ElementsAre(Pair(stash, 4)));
}

TEST_F(ReturnConfirmationTest, SuggestsNoDepositOfABystanderInAnotherStack) {
  const std::uint64_t transfer = steal_coffee(4);
  store_new_coffee(bystander, 19);
  move_coffee(thief, stash, 4);
  ASSERT_EQ(city.get_store().get_held_ids(stash).size(), 2);
  ASSERT_EQ(city.get_store().get(get_first_stack(stash)).data->quantity(), 4);
  const ObjectId other_stack = city.get_store().get_held_ids(stash)[1];
  city.run_rule(thief, [&](game::Transaction& transaction) {
    game::transfer_units(transaction, other_stack, 4, stash, thief);
  });

  EXPECT_THAT(list_suggestions(transfer), IsEmpty());
  EXPECT_EQ(ObjectId{preview_transfer(inputs, transfer, victim).sources.at(0).goods.root.id()},
            thief);
}

TEST_F(ReturnConfirmationTest, SuggestsNoDepositOfABystanderAfterAThirdPlayersWithdrawal) {
  city.register_player();
  const std::uint64_t transfer = steal_coffee(4);
  store_new_coffee(bystander, 5);
  move_coffee(thief, stash, 4);
  move_coffee(stash, city.get_players()[3], 3);

  EXPECT_THAT(list_suggestions(transfer), ElementsAre(Pair(stash, 1)));
}

TEST_F(ReturnConfirmationTest, ReturnFromAStashCancelsTheThiefsDeposit) {
  const std::uint64_t transfer = steal_coffee(4);
  store_new_coffee(bystander, 3);
  move_coffee(thief, stash, 4);
  return_from_stash(transfer, 4);
  move_coffee(stash, thief, 3);

  EXPECT_EQ(read_totals(city.open_history()), (Totals{{thief, {0, 3, 0}}, {bystander, {3, 0, 0}}}));
}

TEST_F(ReturnConfirmationTest, ReturnFromAStashCancelsTheDepositOfALaterHolder) {
  const std::uint64_t transfer = steal_coffee(4);
  move_coffee(thief, bystander, 4);
  store_new_coffee(thief, 3);
  move_coffee(bystander, stash, 4);
  return_from_stash(transfer, 4);

  EXPECT_EQ(read_totals(city.open_history()), (Totals{{thief, {3, 0, 0}}, {bystander, {0, 0, 0}}}));
}

TEST_F(ReturnConfirmationTest, ReturnWithoutATransferIsNoWithdrawalOfItsRecipient) {
  store_new_coffee(thief, 4);
  return_from_stash(std::nullopt, 3);

  EXPECT_EQ(read_totals(city.open_history()), (Totals{{victim, {0, 0, 3}}, {thief, {4, 0, 0}}}));
}

TEST_F(ReturnConfirmationTest, MigrationCorrectsTheTotalsOfEarlierReturns) {
  const std::uint64_t transfer = steal_coffee(4);
  store_new_coffee(bystander, 3);
  move_coffee(thief, stash, 4);
  return_from_stash(transfer, 4);
  move_coffee(victim, RecordedCity::shop, 4);
  return_from_stash(std::nullopt, 1);
  const TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "history.sqlite";
  city.open_history().copy_to(file);
  history::Database(file, history::Database::Access::create)
      .execute(
          "UPDATE stash_totals SET stored_count = 9, taken_count = 9; PRAGMA user_version = 5");

  EXPECT_EQ(read_totals(history::open_for_writing(file)),
            (Totals{{victim, {0, 0, 1}}, {thief, {0, 0, 0}}, {bystander, {3, 0, 0}}}));
}

}  // namespace
}  // namespace nimbara::console
