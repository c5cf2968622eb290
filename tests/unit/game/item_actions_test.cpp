#include "core/limits.h"
#include "game/actions/messages.h"
#include "tests/unit/game/rules_fixture.h"

namespace nimbara::game {
namespace {

class ItemActionsTest : public RulesFixture {
 protected:
  // Alice offers her item and 10 for Bob's item and `requested_cash`. Returns Bob's acceptance.
  proto::Action offer_to_bob(std::int64_t requested_cash) {
    const std::string terms = fmt::format(
        "offer_trade {{ offered_item: {} offered_cash: 10 requested_item: {} "
        "requested_cash: {} }}",
        to_number(alice_item), to_number(bob_item), requested_cash);
    EXPECT_EQ(run_as(alice, bob, terms), proto::RESULT_OK);
    return make_action(alice, fmt::format("accept_trade {{ offer_sequence: {} }}", last_sequence_));
  }
};

TEST_F(ItemActionsTest, GiveTakeAndStoreMoveOneItem) {
  EXPECT_EQ(run_as(alice, make_item_action(bob, "give", alice_item)), proto::RESULT_OK);
  EXPECT_EQ(run_as(alice, make_item_action(chest, "take", chest_item)), proto::RESULT_OK);
  EXPECT_EQ(run_as(bob, make_item_action(car, "store", bob_item)), proto::RESULT_OK);
  EXPECT_EQ(get_holder(alice_item), bob);
  EXPECT_EQ(get_holder(chest_item), alice);
  EXPECT_EQ(get_holder(bob_item), car);
}

TEST_F(ItemActionsTest, TakeRefusesCharactersAndShops) {
  EXPECT_EQ(run_as(alice, make_item_action(bob, "take", bob_item)), proto::RESULT_WRONG_KIND);
  EXPECT_EQ(run_as(alice, make_item_action(shop, "take", shop_item)), proto::RESULT_WRONG_KIND);
}

TEST_F(ItemActionsTest, ActorCannotUseAnItemOfAnotherHolder) {
  for (const auto& [target, name] : {std::pair{carol, "give"},
                                     {chest, "store"},
                                     {chest, "take"},
                                     {shop, "sell"},
                                     {shop, "buy"},
                                     {ObjectId{}, "consume"},
                                     {carol, "remote_give"}}) {
    EXPECT_EQ(run_as(alice, make_item_action(target, name, bob_item)), proto::RESULT_ITEM_NOT_HELD)
        << name;
  }
}

TEST_F(ItemActionsTest, ConsumeDeletesTheItem) {
  EXPECT_EQ(run_as(alice, make_item_action({}, "consume", alice_item)), proto::RESULT_OK);
  EXPECT_EQ(store_.find(alice_item), nullptr);
}

TEST_F(ItemActionsTest, BuyAndSellExchangeTheItemForItsPrice) {
  EXPECT_EQ(run_as(alice, make_item_action(shop, "buy", shop_item)), proto::RESULT_OK);
  EXPECT_EQ(run_as(alice, make_item_action(shop, "sell", alice_item)), proto::RESULT_OK);
  EXPECT_EQ(get_holder(shop_item), alice);
  EXPECT_EQ(get_holder(alice_item), shop);
  EXPECT_EQ(get_balance(alice), 70);
  EXPECT_EQ(get_balance(shop), 40);
}

TEST_F(ItemActionsTest, UnaffordableSaleRollsBackTheItem) {
  EXPECT_EQ(run_as(alice, make_item_action(shop, "sell", alice_item)),
            proto::RESULT_INSUFFICIENT_FUNDS);
  EXPECT_EQ(get_holder(alice_item), alice);
}

TEST_F(ItemActionsTest, TradeNeedsBothConsentsAndAppliesOnce) {
  const proto::Action acceptance = offer_to_bob(25);
  EXPECT_EQ(get_holder(alice_item), alice);
  EXPECT_EQ(run_as(carol, acceptance), proto::RESULT_NO_SUCH_OFFER);

  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_OK);
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_NO_SUCH_OFFER);
  EXPECT_EQ(get_holder(alice_item), bob);
  EXPECT_EQ(get_holder(bob_item), alice);
  EXPECT_EQ(get_balance(alice), 115);
  EXPECT_EQ(get_balance(bob), 85);
}

TEST_F(ItemActionsTest, TradeIsRefusedAsAWholeWhenOneSideCannotPay) {
  EXPECT_EQ(run_as(bob, offer_to_bob(101)), proto::RESULT_INSUFFICIENT_FUNDS);
  EXPECT_EQ(get_holder(alice_item), alice);
  EXPECT_EQ(get_holder(bob_item), bob);
}

TEST_F(ItemActionsTest, TradeOfferExpires) {
  const proto::Action acceptance = offer_to_bob(0);
  world_time_ += trade_offer_timeout;
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_NO_SUCH_OFFER);
}

TEST_F(ItemActionsTest, NegativeAmountsAreMalformed) {
  for (const char* text : {"remote_pay { amount: -1 }", "offer_trade { offered_cash: -1 }",
                           "offer_trade { requested_cash: -1 }"}) {
    EXPECT_EQ(run_as(alice, bob, text), proto::RESULT_MALFORMED) << text;
  }
}

TEST_F(ItemActionsTest, RemotePaymentIsInTransitUntilReceived) {
  ASSERT_EQ(run_as(alice, bob, "remote_pay { amount: 40 }"), proto::RESULT_OK);
  EXPECT_EQ(get_balance(alice), 60);
  EXPECT_EQ(get_balance(bob), 100);

  Transaction transaction = begin_transaction(bob);
  receive_message(transaction, store_.get_messages().begin()->first);
  EXPECT_EQ(get_balance(bob), 140);
  EXPECT_TRUE(store_.get_messages().empty());
}

TEST_F(ItemActionsTest, FullRecipientRefusesAGiftAndReturnsARemoteOne) {
  for (std::uint64_t index = 0; index < max_held_object_count; ++index) {
    add_object(make_item(ObjectId{1000 + index}, carol, 1));
  }
  EXPECT_EQ(run_as(alice, make_item_action(carol, "give", alice_item)),
            proto::RESULT_LIMIT_EXCEEDED);
  ASSERT_EQ(run_as(alice, make_item_action(carol, "remote_give", alice_item)), proto::RESULT_OK);

  Transaction transaction = begin_transaction(carol);
  receive_message(transaction, store_.get_messages().begin()->first);
  ASSERT_EQ(store_.get_messages().size(), 1U);
  EXPECT_EQ(ObjectId{store_.get_messages().begin()->second->target()}, alice);
  EXPECT_EQ(store_.find(alice_item), nullptr);
}

}  // namespace
}  // namespace nimbara::game
