#include "game/items/stacks.h"

#include <random>

#include "tests/unit/game/roleplay_fixture.h"

namespace nimbara::game {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StacksTest : public RoleplayFixture {
 protected:
  proto::ResultCode merge_as(ObjectId actor, ObjectId source, ObjectId destination) {
    return run_as(actor, {},
                  fmt::format("merge_stacks {{ source: {} destination: {} }}", to_number(source),
                              to_number(destination)));
  }
};

TEST_F(StacksTest, CreationAppliesTheType) {
  const ObjectId bread = create_item(alice, "bread", 10);
  EXPECT_EQ(get_state(bread).price(), 2);
  EXPECT_EQ(store_.get(bread).data->state_version(), 3U);
  EXPECT_EQ(run_as(alice, {}, "create_object { type_name: 'bread' public_state { price: 9 } }"),
            proto::RESULT_OK);
  EXPECT_EQ(get_state(created_id_).price(), 9);
  EXPECT_EQ(get_state(created_id_).healing(), 5U);
  EXPECT_EQ(run_as(alice, {}, "create_object { type_name: 'bank' balance: 7 }"), proto::RESULT_OK);
  EXPECT_FALSE(store_.get(created_id_).has_pose);

  for (const auto& [arguments, expected] : std::map<std::string, proto::ResultCode>{
           {"type_name: 'cake'", proto::RESULT_UNKNOWN_TYPE},
           {"type_name: 'character' pose {}", proto::RESULT_WRONG_KIND},
           {"type_name: 'bread' quantity: 11", proto::RESULT_LIMIT_EXCEEDED},
           {"type_name: 'bread' quantity: -1", proto::RESULT_MALFORMED},
           {"type_name: 'bank' pose {}", proto::RESULT_MALFORMED},
           {"kind: KIND_ITEM quantity: 2", proto::RESULT_LIMIT_EXCEEDED},
           {"kind: KIND_ITEM public_state { fields { name: 'a' } }", proto::RESULT_MALFORMED}}) {
    EXPECT_EQ(run_as(alice, {}, "create_object {" + arguments + "}"), expected) << arguments;
  }
}

TEST_F(StacksTest, SplitsAndMergesUpToTheStackSize) {
  const ObjectId first = create_item(alice, "bread", 9);
  ASSERT_EQ(run_with_units(alice, {}, "split_stack", first, 4), proto::RESULT_OK);
  const ObjectId second = created_id_;
  const ObjectId third = create_item(alice, "bread", 8);
  EXPECT_THAT(get_stack_sizes(alice, "bread"), ElementsAre(5, 4, 8));
  EXPECT_EQ(merge_as(alice, first, third), proto::RESULT_OK);
  EXPECT_EQ(merge_as(alice, first, third), proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(merge_as(alice, first, second), proto::RESULT_OK);
  EXPECT_THAT(get_stack_sizes(alice, "bread"), ElementsAre(7, 10));

  EXPECT_EQ(run_with_units(alice, {}, "split_stack", second, 7), proto::RESULT_MALFORMED);
  EXPECT_EQ(run_with_units(alice, {}, "split_stack", second, -1), proto::RESULT_MALFORMED);
  EXPECT_EQ(run_with_units(bob, {}, "split_stack", second, 1), proto::RESULT_ITEM_NOT_HELD);
  EXPECT_EQ(merge_as(alice, second, second), proto::RESULT_MALFORMED);
  EXPECT_EQ(merge_as(alice, create_item(alice, "water"), second), proto::RESULT_WRONG_KIND);
  EXPECT_EQ(merge_as(alice, create_item(bob, "bread"), second), proto::RESULT_ITEM_NOT_HELD);
}

TEST_F(StacksTest, StackWithCashIsNeitherMergedAwayNorCopied) {
  const ObjectId wallet = create_item(alice, "bread", 2);
  run_rule(alice, [&](Transaction& transaction) { transaction.transfer_cash(alice, wallet, 40); });
  ASSERT_EQ(run_with_units(alice, {}, "split_stack", wallet, 1), proto::RESULT_OK);
  EXPECT_EQ(get_balance(created_id_), 0);
  EXPECT_EQ(merge_as(alice, wallet, created_id_), proto::RESULT_WRONG_KIND);
  create_item(bob, "bread");
  EXPECT_EQ(run_with_units(alice, bob, "give", wallet, 1), proto::RESULT_OK);
  EXPECT_EQ(get_balance(wallet), 40);
}

TEST_F(StacksTest, PurchasePaysForEachUnitAndJoinsAnOpenStack) {
  const ObjectId bread = create_item(shop, "bread", 10);
  EXPECT_EQ(run_with_units(alice, shop, "buy", bread, 0), proto::RESULT_OK);
  EXPECT_EQ(run_with_units(alice, shop, "buy", bread, 3), proto::RESULT_OK);
  EXPECT_THAT(get_stack_sizes(alice, "bread"), ElementsAre(4));
  EXPECT_EQ(get_balance(alice), 92);
  EXPECT_EQ(run_with_units(alice, shop, "buy", bread, 7), proto::RESULT_ITEM_NOT_HELD);
  merge_public_state(bread, "price: 9223372036854775807");
  EXPECT_EQ(run_with_units(alice, shop, "buy", bread, 2), proto::RESULT_INSUFFICIENT_FUNDS);
}

TEST_F(StacksTest, TradeNeedsTheAgreedQuantitiesAtItsAcceptance) {
  const ObjectId bread = create_item(alice, "bread", 5);
  const ObjectId water = create_item(bob, "water", 5);
  ASSERT_EQ(run_as(alice, bob,
                   fmt::format("offer_trade {{ offered_item: {} offered_quantity: 5 "
                               "requested_item: {} requested_quantity: 2 }}",
                               to_number(bread), to_number(water))),
            proto::RESULT_OK);
  const std::string acceptance =
      fmt::format("accept_trade {{ offer_sequence: {} }}", last_sequence_);
  ASSERT_EQ(run_with_units(alice, {}, "split_stack", bread, 1), proto::RESULT_OK);
  const ObjectId withheld = created_id_;
  EXPECT_EQ(run_as(bob, alice, acceptance), proto::RESULT_ITEM_NOT_HELD);
  ASSERT_EQ(merge_as(alice, withheld, bread), proto::RESULT_OK);
  EXPECT_EQ(run_as(bob, alice, acceptance), proto::RESULT_OK);
  EXPECT_THAT(get_stack_sizes(bob, "bread"), ElementsAre(5));
  EXPECT_THAT(get_stack_sizes(bob, "water"), ElementsAre(3));
  EXPECT_THAT(get_stack_sizes(alice, "water"), ElementsAre(2));
}

TEST_F(StacksTest, ConsumptionBurnsUnits) {
  const ObjectId bread = create_item(alice, "bread", 3);
  EXPECT_EQ(run_with_units(alice, {}, "consume", bread, 0), proto::RESULT_OK);
  EXPECT_THAT(get_stack_sizes(alice, "bread"), ElementsAre(2));
  EXPECT_EQ(run_with_units(alice, {}, "consume", bread, 2), proto::RESULT_OK);
  EXPECT_THAT(get_stack_sizes(alice, "bread"), IsEmpty());
}

TEST_F(StacksTest, ItemOfQuantityZeroIsOneUnit) {
  run_rule(alice, [](Transaction& transaction) { transaction.mint(alice_item, 0, -1); });
  EXPECT_EQ(run_with_units(alice, bob, "give", alice_item, 2), proto::RESULT_ITEM_NOT_HELD);
  EXPECT_EQ(run_with_units(alice, bob, "give", alice_item, 0), proto::RESULT_OK);
  EXPECT_EQ(get_holder(alice_item), bob);
}

TEST_F(StacksTest, RandomActionsConserveUnits) {
  const std::array holders{alice, bob, shop, chest};
  for (const ObjectId holder : holders) create_item(holder, "water", 10);
  const std::array<std::pair<const char*, ObjectId>, 7> actions{{{"give", bob},
                                                                 {"remote_give", bob},
                                                                 {"take", chest},
                                                                 {"store", chest},
                                                                 {"buy", shop},
                                                                 {"sell", shop},
                                                                 {"split_stack", {}}}};
  std::mt19937 random(7);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto draw_item = [&] {
    const auto ids = store_.get_held_ids(holders.at(random() % holders.size()));
    return ids.empty() ? absent_id : ids[random() % ids.size()];
  };
  int success_count = 0;
  for (int step = 0; step < 5'000; ++step) {
    const bool is_alice = random() % 2 == 0;
    const ObjectId actor = is_alice ? alice : bob;
    const auto [name, target] = actions.at(random() % actions.size());
    const ObjectId item = draw_item();
    const auto quantity = static_cast<std::int64_t>(random() % 5);
    const proto::ResultCode code =
        step % 4 == 0
            ? merge_as(actor, item, draw_item())
            : run_with_units(actor, target == actor ? alice : target, name, item, quantity);
    success_count += code == proto::RESULT_OK ? 1 : 0;
    deliver_messages();
    std::int64_t total = 0;
    for (const ObjectId holder : holders) {
      for (const std::int64_t size : get_stack_sizes(holder, "water")) {
        ASSERT_THAT(size, testing::AllOf(testing::Ge(1), testing::Le(10)));
        total += size;
      }
    }
    ASSERT_EQ(total, 40) << "step " << step;
  }
  EXPECT_GT(success_count, 300);
}

}  // namespace
}  // namespace nimbara::game
